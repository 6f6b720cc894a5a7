package repair

import (
	"slices"
	"time"

	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
)

// A rebuild reads a whole stripe, and that one reading can make every lot that the stripe lacks. So a keeper orders
// them all of one relay, and a lot costs less to rebuild the closer its stripe is to loss. Most of them are strays
// there, from which the copies that count are then made. See journal/joint-rebuilds.md.

// rebuildsJointly is false among so few volunteers that one would then have too much of a stripe.
func rebuildsJointly(r *roster.Roster) bool { return len(r.Volunteers().Keys) > placement.Window }

// jointGaps returns gap, and the gaps of the other lots that target is to rebuild with it: those of its stripe that
// have no copy, and none on its way.
func (d *Duty) jointGaps(gap dueGap, target *roster.Relay, now time.Time) []dueGap {
	gaps := []dueGap{gap}
	if gap.Sources > 0 || !rebuildsJointly(d.roster) {
		return gaps
	}
	g, s := d.cfg.Geometry, gap.stripe
	most := min(maxPerOrder, int(target.Free/g.LotBytes(gap.Lot)))
	for _, l := range s.short {
		column := g.Column(l.lot)
		bare := s.Counts[column].Sources == 0 && s.columns[column].promised() == 0 && len(l.orders) == 0
		if l != gap.shortage && len(gaps) < most && bare && !now.Before(l.restUntil) && !slices.Contains(l.failed, target.Volunteer) {
			other := gap
			other.Lot, other.shortage = l.lot, l
			gaps = append(gaps, other)
		}
	}
	return gaps
}

// awaitRebuilds leaves out the lots that some relay is rebuilding, even one on which they will be strays.
func (a *Assessment) awaitRebuilds() {
	a.Gaps = slices.DeleteFunc(a.Gaps, func(gap Gap) bool { return gap.Sources == 0 && gap.Expected.Anywhere > 0 })
}

// GoesBack reports whether a relay gives an order for a copy back, instead of rebuilding the lot by itself. It does once
// the roster has dropped all the lot's holders. The keepers then have it rebuilt with the others, or by itself if those holders
// still answer them. They apply this test to their own orders, so no order goes back twice.
func GoesBack(r *roster.Roster, order wire.RepairOrder, holders []network.Peer) bool {
	listed := func(holder network.Peer) bool {
		_, listed := r.Get(holder.ID)
		return listed
	}
	return len(order.Peers) > 0 && rebuildsJointly(r) && !slices.ContainsFunc(holders, listed)
}
