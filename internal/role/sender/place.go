package sender

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/statement"
)

// maxSpares bounds the holders that a lot gets beside those that lag.
const maxSpares = 2

func newPlacer(a *statement.Admitted, relays *roster.Roster) *placement.Placer {
	config := placement.Config{Geometry: a.Geometry, Copies: a.Copies, Spread: placement.HandoffSpread(a.Geometry, a.Copies)}
	return placement.New(config, relays, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
}

func (u *upload) setRoster(relays *roster.Roster) {
	u.roster = relays
	u.placer.SetRoster(relays)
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
	r.since = time.Now()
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
	reliable := func(h *holding) bool { return h.signed || !h.relay.passed && !h.stalled }
	for _, s := range u.open {
		for _, l := range s.lots {
			for l.count(reliable) < l.wanted && len(l.holdings) < l.wanted+maxSpares && u.mayAdd(l) {
				entry, err := u.placer.Pick(l.index)
				if err != nil {
					u.noPlace(l, err)
					break
				}
				r, err := u.use(entry)
				if err != nil {
					return err
				}
				r.forget = slices.DeleteFunc(r.forget, func(lot int) bool { return lot == l.index })
				link(l, r).urgent = l.counted.Len() > 0
			}
			u.dropWorstSpare(l)
		}
	}
	return nil
}

// mayAdd reports whether l may get another holder, and counts it if it is a spare
// beside holders that are only slow. Those have a budget, since all may sign.
func (u *upload) mayAdd(l *lot) bool {
	working := func(h *holding) bool {
		return h.signed || !h.stalled && h.relay.idle < stallTime.Seconds() && time.Since(h.relay.heard) < stallTime
	}
	if l.count(working) < l.wanted && (len(l.holdings) < l.wanted || time.Since(u.began) > stallTime) {
		return true
	}
	if u.spareBytes < u.g.LotBytes(l.index) {
		return false
	}
	u.spareBytes -= u.g.LotBytes(l.index)
	return true
}

func (u *upload) noPlace(l *lot, err error) {
	if len(l.holdings) >= l.wanted {
		return // only a spare is lacking
	}
	if u.starved = true; u.refusal != nil {
		err = fmt.Errorf("%w; the last relay to fall out: %w", err, u.refusal)
	}
	u.Progress.Wait(err.Error())
}

// dropWorstSpare makes room for another spare in a lot that has the most, if a
// holder has gained nothing for long. It waits until [upload.findStalls] has
// stepped in, since each new spare would make the lot seem to move.
func (u *upload) dropWorstSpare(l *lot) {
	if len(l.holdings) < l.wanted+maxSpares {
		return
	}
	for _, h := range l.holdings {
		if h.stalled && !h.signed && h != l.direct && h.relay.idle > stallTime.Seconds() {
			u.dismiss(h)
			u.rest(h.relay, fmt.Errorf("%s takes lots and does not sign for them", h.relay.ID.Short()))
			return
		}
	}
}

// dismissSpares frees the unsigned copies of lots that have enough signed ones.
func (u *upload) dismissSpares(s *stripe) {
	for _, l := range s.lots {
		if len(l.holdings) > l.wanted && l.done() {
			for _, h := range slices.Clone(l.holdings) {
				if !h.signed {
					u.dismiss(h)
				}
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
	if s := h.lot.stripe; h.signed && !s.done() && !slices.Contains(u.open, s) && !slices.Contains(u.waiting, s) {
		u.waiting = append(u.waiting, s)
	}
}

// claim returns r's holding of a lot that r says it has.
func (u *upload) claim(r *relay, index int) *holding {
	if h, known := r.holdings[index]; known {
		return h
	}
	u.placer.Note(index, r.Relay)
	return link(u.lot(index), r)
}
