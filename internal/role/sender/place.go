package sender

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// maxSpares bounds the holders that a lot gets beside those that lag.
const maxSpares = 2

func newPlacer(g geometry.Geometry, copies int, relays *roster.Roster, rng *rand.Rand) *placement.Placer {
	config := placement.Config{Geometry: g, Copies: copies, Spread: placement.HandoffSpread(g, copies)}
	return placement.New(config, relays, rng)
}

func newRand() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

func (u *upload) setRoster(relays *roster.Roster) {
	u.roster = relays
	u.placer.SetRoster(relays)
	u.counter.SetRoster(relays)
	for id, r := range u.relays {
		if entry, ok := relays.Get(id); ok {
			r.Relay = entry
		}
	}
}

// use returns the upload's state for a relay, and journals one that is new.
func (u *upload) use(entry roster.Relay) (*relay, error) {
	if r, known := u.relays[entry.ID]; known {
		return r, nil
	}
	r := &relay{Relay: entry, holdings: map[int]*holding{}, unsigned: map[int]*holding{}}
	if u.ctx != nil {
		u.connect(r)
	}
	u.relays[r.ID] = r
	return r, u.encoder.journal.putRelay(len(u.relays)-1, r.ID)
}

// place gives every open lot its holders. A holder that lags keeps its lot and
// gets a spare beside it: whichever signs first stays.
func (u *upload) place(now time.Time) error {
	if u.starved && now.Sub(u.placed) < tick {
		return nil
	}
	u.starved, u.placed = false, now
	for l := range u.openLots() {
		for l.count((*holding).reliable) < l.wanted && len(l.holdings) < l.wanted+maxSpares && u.mayAdd(l) {
			budgeted := l.count((*holding).working) >= l.wanted
			entry, err := u.placer.Pick(l.index)
			if err != nil {
				u.noPlace(l, err)
				break
			}
			r, err := u.use(entry)
			if err != nil {
				return err
			}
			if budgeted {
				u.spareBytes -= u.g.LotBytes(l.index)
			}
			r.forget = slices.DeleteFunc(r.forget, func(lot int) bool { return lot == l.index })
			h := link(l, r, u.clock)
			h.placed, h.urgent = true, !budgeted && l.counted.Len() > 0
		}
	}
	return nil
}

// reliable reports whether h needs no spare.
func (h *holding) reliable() bool { return h.present() || h.health < passed }

func (h *holding) working() bool { return h.health < stuck }

// mayAdd reports whether l may get another holder. Spares beside holders that are
// only slow have a budget, since all may sign.
func (u *upload) mayAdd(l *lot) bool {
	return l.count((*holding).working) < l.wanted || u.spareBytes >= u.g.LotBytes(l.index)
}

func (u *upload) noPlace(l *lot, err error) {
	if l.count((*holding).working) >= l.wanted {
		return // only a spare is lacking
	}
	if u.starved = true; u.refusal != nil {
		err = fmt.Errorf("%w; the last relay to fall out: %w", err, u.refusal)
	}
	u.Progress.Wait(err.Error())
}

// dismissSpares frees the unsigned copies of lots that have enough signed ones,
// and the holders that their spares have caught up with.
func (u *upload) dismissSpares(s *stripe) {
	for _, l := range s.lots {
		done := l.done()
		if done {
			l.entered = nil
		}
		if len(l.holdings) <= l.wanted {
			continue
		}
		anywhere, _ := l.spread()
		overtaken := l.count(func(h *holding) bool {
			return h.present() || !h.signed && !h.wasPassed && h.health == keepingUp && h.reserved && h.rows == anywhere
		}) >= l.wanted
		for _, h := range slices.Clone(l.holdings) {
			if !h.signed && (done || overtaken && h.wasPassed && h.relay.puts == h.relay.dormant) {
				u.dismiss(h)
			}
		}
	}
}

// dismiss stops counting on h.
func (u *upload) dismiss(h *holding) {
	unlink(h)
	u.placer.Drop(h.lot.index, h.relay.ID)
	u.ledgerChanged = true
	if !h.signed {
		h.relay.forget = append(h.relay.forget, h.lot.index)
	}
	u.reopen(h.lot.stripe)
}

// reopen takes up a finished stripe again, if it has become short.
func (u *upload) reopen(s *stripe) {
	if s.roots != nil && !slices.Contains(u.open, s) && !s.done() {
		u.open = append(u.open, s)
	}
}

// claim returns r's holding of a lot that r says it has, or nil if r may have
// chosen that lot for itself. shown is r's checked placement.
func (u *upload) claim(r *relay, index int, shown custody.Placement) *holding {
	if h, known := r.holdings[index]; known {
		return h
	}
	if u.counter.Stray(index, &r.Relay, shown.Lots) {
		return nil
	}
	u.placer.Note(index, r.Relay)
	h := link(u.lot(index), r, u.clock)
	h.placed = shown.Lots.Has(index)
	return h
}

// lots returns those of r's holdings that pass test.
func (r *relay) lots(test func(*holding) bool) delivery.LotSet {
	var lots []int
	for lot, h := range r.holdings {
		if test(h) {
			lots = append(lots, lot)
		}
	}
	return delivery.Lots(lots...)
}

// placement returns the sender's signed word on the lots that it has placed on r.
func (u *upload) placement(r *relay) custody.Placement {
	lots := r.lots(func(h *holding) bool { return h.placed })
	if !u.counter.Unplaced && !lots.Equal(r.placement.Lots) {
		r.placement = custody.Place(u.Home.Key, u.Home.Network.ID, u.admitted.ID, r.ID, lots)
	}
	return r.placement
}
