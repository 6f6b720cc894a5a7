package sim

import (
	"math"
	"slices"
	"time"

	"baton/internal/core/admission"
	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/placement"
	"baton/internal/core/share"
	"baton/internal/core/statement"
)

// A blocker is a hostile user.
type blocker struct {
	user    int    // below zero
	fillers []*job // until they are admitted, one after the other
	// idle has its admitted offers that it never hands off, and next the one that
	// it is trying, for each tactic.
	idle    []*job
	next    map[Tactic]*job
	renewAt time.Duration
}

// besieged is what the hostile members have at one relay.
type besieged struct {
	squats   []share.Holding
	squatted int // the offers for which squats was last filled up
	pests    []*pest
}

const (
	// A hostile user replaces its idle offers this often, for the credit of new ones.
	renewEvery = 12 * time.Hour
	// The hostile members visit every relay this often.
	besiegeEvery = 10 * time.Minute
	// floodBandwidth is each hostile user's line.
	floodBandwidth = 10_000 * mbit
)

// idleTactics are those that make offers, in the order in which they spend a quota.
var idleTactics = []Tactic{Squat, Crumble, Pad}

func (w *world) enlistBlockers() error {
	for user := -w.Users; user < 0; user++ {
		b := &blocker{user: user, next: map[Tactic]*job{}}
		w.blockers = append(w.blockers, b)
		if !w.tries(Fill) {
			continue
		}
		// With four copies, what is stored uses up the quota.
		filler := Job{Bytes: admission.DefaultQuota / 100 * 79, Copies: 4}
		if slices.ContainsFunc(idleTactics, w.tries) {
			filler.Bytes -= filler.Bytes / 8
		}
		parts := []Job{filler}
		if w.tries(Wedge) {
			const storedPerByte = 4.5 // with parity, and a little for a limit that varies
			most := admission.MostHeld(admission.Measure(w.roster, filler.Copies, 0, placement.MeanLife).Limit, w.Deliveries+w.Users)
			wedge := Job{Bytes: min(filler.Bytes-1, int64(float64(most)/storedPerByte)), Copies: filler.Copies}
			parts = []Job{wedge, {Bytes: filler.Bytes - wedge.Bytes, Copies: filler.Copies}}
		}
		for _, part := range parts {
			d, err := w.newJob(part, user)
			if err != nil {
				return err
			}
			b.fillers = append(b.fillers, d)
		}
	}
	return nil
}

// block has the hostile users make their offers, before anyone else.
func (w *world) block() {
	for _, b := range w.blockers {
		if len(b.fillers) > 0 && w.admits(b.fillers[0]) {
			d := b.fillers[0]
			d.releaseAt, b.fillers = math.MaxInt64/2, b.fillers[1:]
			d.preload()
			w.claim(d, 1)
			w.gate.HandedOff(d.offer(), w.clock())
			w.jobs = append(w.jobs, d)
		}
		if w.now >= b.renewAt {
			for _, d := range b.idle {
				w.gate.Drop(d.id, w.clock())
			}
			b.idle, b.renewAt = nil, w.now+renewEvery
		}
		for _, t := range idleTactics {
			for w.tries(t) && w.offerIdle(b, t) {
			}
		}
	}
}

// offerIdle makes or repeats an offer, and reports whether it is admitted and
// another may follow.
func (w *world) offerIdle(b *blocker, t Tactic) bool {
	d := b.next[t]
	if d == nil {
		d = &job{w: w, user: b.user, offered: -time.Hour}
		fillRandom(d.id[:], w.plots)
		d.g, d.Copies = w.idleShape(t)
		b.next[t] = d
	}
	// It leaves room in its quota and among its deliveries for the other tactics.
	if t == Crumble && len(b.idle) >= 1000 || t == Squat && slices.ContainsFunc(b.idle, func(o *job) bool { return o.g == d.g }) || !w.admits(d) {
		return false
	}
	b.idle, b.next[t] = append(b.idle, d), nil
	return true
}

func (w *world) idleShape(t Tactic) (g geometry.Geometry, copies int) {
	g = geometry.Geometry{ListingBytes: 1, ContentBytes: 1, PieceBytes: geometry.MaxPieceBytes, Data: 64, Parity: 6, StripeRows: delivery.MaxRows}
	switch t {
	case Crumble:
		g.PieceBytes = geometry.Align
		return g, 3
	case Pad:
		g.ListingBytes, g.Data, g.Parity = geometry.MaxListingBytes, 1, geometry.MaxWidth-1
		return g, statement.MaxCopies
	default:
		if g.ContentBytes = admission.DefaultQuota / 100 * 99; w.tries(Fill) {
			g.ContentBytes /= 8
		}
		return g, 3
	}
}

// besiege has the hostile members take what each honest relay lets them.
func (w *world) besiege() {
	orders := w.tries(Pester) || w.tries(Trickle)
	if !w.every(besiegeEvery) || !w.tries(Reserve) && !orders {
		return
	}
	var idle []*job
	for _, b := range w.blockers {
		idle = append(idle, b.idle...)
	}
	w.crowd()
	inParallel(w.live[w.staying:], func(index relayIndex) {
		if r := &w.all[index]; w.tries(Reserve) && r.squatted < len(idle) {
			r.squatted = len(idle)
			w.squat(index, idle)
		}
		if orders {
			w.pester(&w.all[index])
		}
	})
}

// squat reserves lots of the idle offers until the relay refuses. With [Flood],
// each user first uploads what its line can keep on every relay.
func (w *world) squat(index relayIndex, idle []*job) {
	r := &w.all[index]
	for _, h := range r.squats {
		r.Free += h.Bytes
	}
	r.squats = nil
	if w.tries(Flood) {
		sent := map[int]int64{}
		w.take(index, idle, func(d *job, h *share.Holding) bool {
			h.Filling, h.Rows = 0, 0
			sent[d.user] += d.g.LotBytes(0)
			return sent[d.user] < floodBandwidth*int64(placement.MeanLife/time.Second)/int64(w.Relays)
		})
	}
	w.take(index, idle, func(*job, *share.Holding) bool { return true })
}

// take reserves lots of each offer for as long as the relay agrees, and took asks for more.
func (w *world) take(index relayIndex, offers []*job, took func(*job, *share.Holding) bool) {
	r, space := &w.all[index], w.newSpace(index)
	var refused *job
	for _, d := range offers {
		if refused != nil && refused.user == d.user && refused.g == d.g {
			continue
		}
		offer := d.shareOffer()
		h, more := share.Holding{Delivery: d.id, Sender: offer.Sender}, true
		bytes, rows := d.g.LotBytes(0), d.g.LotRows(0)
		for more && space.Reserve(d.id, offer, 0, func(delivery.ID) int { return 0 }) == nil {
			h.Lots, h.Bytes, h.Filling, h.Rows = h.Lots+1, h.Bytes+bytes, h.Filling+1, h.Rows+rows
			more = took(d, &h)
		}
		if h.Lots > 0 {
			r.squats, r.Free = append(r.squats, h), r.Free-h.Bytes
		} else {
			refused = d
		}
	}
}

// pester has each colluder end its urgent orders at r, and give new ones. Those
// that pester give all that r takes, and sit on them. Those that trickle feed r
// one lot of a hostile user, which on every relay is about what their lines carry.
func (w *world) pester(r *relay) {
	const lotBytes = delivery.MaxRows << 20
	for _, p := range r.pests {
		r.orders.End(&p.Repair, share.Outcome{Stored: p.trickles}, w.clock())
	}
	r.pests = r.pests[:0]
	for i := range w.staying {
		trickles := w.tries(Trickle) && (!w.tries(Pester) || i%5 > 0)
		for more := true; more; more = !trickles {
			p := &pest{share.Repair{By: share.Volunteer(w.all[i].Volunteer), Bytes: lotBytes, Fetch: lotBytes, Endangered: true}, trickles}
			if !r.orders.Take(&p.Repair, r.Free, w.clock()) {
				break
			}
			r.pests = append(r.pests, p)
		}
	}
	w.startRepairs(r)
}

// trickle gives the trickled lots their part of each relay's line, before all others.
func (w *world) trickle() {
	if !w.tries(Trickle) {
		return
	}
	for _, index := range w.live[w.staying:] {
		r := &w.all[index]
		var bytes int64
		for _, p := range r.pests {
			bytes += int64(one(p.trickles)) * p.Bytes / int64(max(1, besiegeEvery/w.Tick))
		}
		bytes = min(bytes, r.down.room(w.turn, 0))
		r.down.left -= bytes
		r.orders.Pulled(bytes, w.clock())
	}
}

type pest struct {
	share.Repair
	trickles bool
}
