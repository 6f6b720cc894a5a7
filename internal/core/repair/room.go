package repair

import (
	"slices"
	"time"

	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
)

// keepRoom leaves the lots that a shortage hits only their gaps for first and second copies, and for one reachable
// holder. No lot gets a copy beyond its number.
func (a *Assessment) keepRoom(shortage roster.Shortage) {
	for i := range a.Gaps {
		gap := &a.Gaps[i]
		if !shortage.Hits(gap.Lot) && !gap.Confined {
			continue
		}
		expected := gap.Expected
		expected.Confined = false
		if gap.Missing = min(gap.Missing, expected.Missing(placement.LeastCopies)); !expected.Unreached {
			gap.Homeless = min(gap.Homeless, placement.LeastCopies-expected.Anywhere)
		}
		gap.Homeless = min(gap.Homeless, gap.Missing)
	}
	a.Gaps = slices.DeleteFunc(a.Gaps, func(gap Gap) bool { return gap.Missing == 0 })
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
	if !r.Shortage().Hits(order.Lot) || order.Endangered {
		return true
	}
	has, reached := 0, false
	for _, peer := range order.Peers {
		if holder, listed := r.Get(peer.ID); listed && holder.Counts() {
			has, reached = has+1, reached || holder.Reachable()
		}
	}
	return has < placement.LeastCopies || !reached
}
