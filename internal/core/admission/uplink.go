package admission

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// Uplink is a rate, and nobody knows when a recipient will download. So each recipient adds to its sender's debt,
// and all debts are paid off in even shares, at the rate that repair leaves free. New offers wait while too much
// is owed. journal/admission.md has the designs that were rejected.
const (
	// A recipient takes this much of a package: some is spliced, and some lost at its own queue.
	recipientPercent = 134
	// busyPercent of the uplink may be promised. The rest is for probes, and for uneven hours.
	busyPercent = 85
	// Reachable relays send at least this part of all repair, since outbound-only ones can't fetch from each other.
	leastRepairBorne = 2.0 / 3
	// mostOwed is how much of the reachable uplink's time may be owed.
	mostOwed = 8 * time.Hour
	// A package smaller than 1/triflePart of what may be owed never waits for uplink. Even with the most
	// recipients that it can have, it takes only a thousandth.
	triflePart = 1_000_000
)

// A demand is what one delivery's handoff and recipients take of the uplink.
type demand struct {
	account *account
	bytes   float64
}

// Expect says how many recipients an admitted delivery has. Any more than before are charged to
// its sender. They are never refused: it is the next offer that waits.
func (g *Gate) Expect(id delivery.ID, recipients int, now time.Time) {
	g.serve(now)
	if a, more := g.setDemand(id, recipients); a != nil {
		a.debt = min(a.debt+max(more, 0), a.demand+a.ended)
	}
}

// Expected is like [Gate.Expect], for recipients who were named before a restart, and are not charged again.
func (g *Gate) Expected(id delivery.ID, recipients int) { g.setDemand(id, recipients) }

// End is like [Gate.Drop], for a delivery that so many recipients have fetched. What they took stays owed.
func (g *Gate) End(id delivery.ID, served int, now time.Time) {
	g.Expect(id, served, now)
	if d, known := g.demands[id]; known {
		d.account.ended = min(d.account.ended+d.bytes, d.account.debt)
	}
	g.Drop(id, now)
}

func (g *Gate) setDemand(id delivery.ID, recipients int) (_ *account, more float64) {
	before, now := g.demands[id], demand{}
	delete(g.demands, id)
	if e, admitted := g.offers[id]; admitted && recipients > 0 {
		now = demand{e.account, float64(e.charge.stored) + float64(e.charge.content)*float64(recipients)*recipientPercent/100}
		g.demands[id] = now
	}
	a := cmp.Or(now.account, before.account)
	if a != nil {
		a.demand = max(0, a.demand+now.bytes-before.bytes)
	}
	return a, now.bytes - before.bytes
}

// uplinks are in bytes a second.
type uplinks struct {
	all float64
	// reachable is that of the relays at which the record nodes have found an open port. Some
	// recipients can punch through to others, but nobody knows which when an offer is admitted.
	reachable float64
}

func uplinksOf(r *roster.Roster) (sum uplinks) {
	var uplinks []int64
	var reachable []bool
	for _, relay := range r.Relays() {
		if placement.Usable(&relay) > 0 {
			uplinks, reachable = append(uplinks, placement.Uplink(&relay)), append(reachable, relay.Reachable())
		}
	}
	for i, uplink := range believed(uplinks) {
		if sum.all += float64(uplink); reachable[i] {
			sum.reachable += float64(uplink)
		}
	}
	return sum
}

// spare returns the bytes a second of the reachable uplink that repair leaves.
func (g *Gate) spare() float64 {
	repair := float64(g.Stored()) / g.life().Seconds()
	borne := max(leastRepairBorne, g.uplink.reachable/max(g.uplink.all, 1))
	return max(0, g.uplink.reachable*busyPercent/100-repair*borne)
}

// serve pays off the debts up to now. What a small debt does not need goes to the others.
func (g *Gate) serve(now time.Time) {
	if now.Sub(g.servedAt) < time.Second { // a flood of receipts need not each visit every account
		return
	}
	var debtors []*account
	for _, a := range g.accounts {
		if a.debt > 0 {
			debtors = append(debtors, a)
		}
	}
	slices.SortFunc(debtors, func(a, b *account) int { return cmp.Compare(a.debt, b.debt) })
	bytes := g.spare() * now.Sub(g.servedAt).Seconds()
	for i, a := range debtors {
		paid := min(a.debt, bytes/float64(len(debtors)-i))
		a.debt, a.ended, bytes = a.debt-paid, max(0, a.ended-paid), bytes-paid
	}
	g.servedAt = now
}

// excess returns the debt that must be paid off before an offer's turn. Another invite's debt
// counts only up to its share, so invented recipients hold up nobody but their sender.
func (g *Gate) excess(own *account, me waiter) float64 {
	most := g.uplink.reachable * mostOwed.Seconds()
	if float64(me.stored) < most/triflePart {
		return 0
	}
	owed := own.debt
	for _, a := range g.accounts {
		if a == own {
			continue
		}
		theirs := a.debt
		for id, w := range a.line { // so the earlier offer finds the debt low enough first
			if !g.Admitted(id) && w.before(me) {
				theirs += float64(w.stored)
			}
		}
		owed += min(theirs, most/leftPart)
	}
	return owed - most
}
