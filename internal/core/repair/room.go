package repair

import (
	"slices"
	"time"

	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
)

// keepRoom leaves the lots that a shortage hits only their gaps for the copies that are [placement.Afforded], and for one
// reachable holder. No lot gets a copy beyond its number. Of the exposed lots, only as many get a third as it takes.
func (d *Duty) keepRoom(s *stripe) {
	g, holders := d.cfg.Geometry, s.view.expected.Volunteers()
	for i := range s.Gaps {
		gap, column := &s.Gaps[i], g.Column(s.Gaps[i].Lot)
		if gap.Exposed = placement.Exposed(g.Parity, column, holders); gap.Exposed {
			holders[column] = nil // it will have another
		}
		afforded := placement.Afforded(d.roster, gap.Lot, d.cfg.Copies, gap.Exposed)
		if gap.Confined {
			afforded = placement.LeastCopies
		} else if !d.roster.Shortage().Hits(gap.Lot) {
			continue
		}
		expected := gap.Expected
		expected.Confined = false
		if gap.Missing = min(gap.Missing, expected.Missing(afforded)); !expected.Unreached {
			gap.Homeless = min(gap.Homeless, afforded-expected.Anywhere)
		}
		gap.Homeless = min(gap.Homeless, gap.Missing)
	}
	s.Gaps = slices.DeleteFunc(s.Gaps, func(gap Gap) bool { return gap.Missing == 0 })
}

// plead asks a relay in the window of a lot that has found no holder to make room for it. Any one relay may have no
// copy to give up, so each plea goes to another by chance.
func (d *Duty) plead(orders []Order, gap dueGap, now time.Time) []Order {
	l, parts := gap.shortage, gap.stripe.columns[d.cfg.Geometry.Column(gap.Lot)].parts
	if !d.roster.ShortOfRoom() || gap.Expected.Sources >= placement.LeastCopies || now.Before(l.pleadAt) {
		return orders
	}
	var full []*roster.Relay
	for relay := range d.counter.Candidates(gap.Lot) {
		holds := slices.ContainsFunc(parts, func(p part) bool { return p.contact.relay.Volunteer == relay.Volunteer })
		if !holds && relay.Free < d.cfg.Geometry.LotBytes(gap.Lot) && len(full) < placement.Window/2 {
			full = append(full, relay)
		}
	}
	if len(full) > 0 {
		l.pleadAt = now.Add(d.cfg.Policy.Audit)
		orders, _ = addLot(orders, Order{Target: full[d.rng.IntN(len(full))].Peer(), Call: wire.AskForRoom}, d.repairOrder(gap, now))
	}
	return orders
}

// Afforded reports whether a relay on r may take an order; see [placement.Afforded]. That goes by the keeper's word,
// so the relay also limits its own [Census].
func Afforded(r *roster.Roster, order wire.RepairOrder) bool {
	if !r.ShortOfRoom() || order.Endangered {
		return true
	}
	has, reached := 0, false
	for _, peer := range order.Peers {
		if holder, listed := r.Get(peer.ID); listed && holder.Counts() {
			has, reached = has+1, reached || holder.Reachable()
		}
	}
	return has < placement.Afforded(r, order.Lot, has+1, order.Exposed) || !reached
}

// A ShortageWatch is what one relay has seen of a shortage. The zero value has seen none.
type ShortageWatch struct {
	lasted     time.Duration
	volunteers int // the most since the first departures had time to show
	shrinks    bool
}

// Observe takes the roster after a further span. fresh says that the record nodes answer.
func (w *ShortageWatch) Observe(p Policy, r *roster.Roster, fresh bool, span time.Duration) {
	const settlingPart, shrunkPart = 12, 20
	if w.lasted += span; !fresh || !r.ShortOfRoom() {
		*w = ShortageWatch{}
	} else if now := len(r.Volunteers().Keys); w.lasted > p.Shortage/settlingPart {
		w.volunteers = max(w.volunteers, now)
		w.shrinks = shrunkPart*(w.volunteers-now) >= max(w.volunteers, 1)
	}
}

// Stays reports whether the shortage can't be waited out, so that copies may make way. It has then outlasted a night, or
// a further twentieth of the volunteers have gone since its first hour. An outage is at its worst by then.
func (w *ShortageWatch) Stays(p Policy) bool { return w.lasted > p.Shortage || w.shrinks }
