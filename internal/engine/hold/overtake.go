package hold

import (
	"time"

	"baton/internal/core/share"
	"baton/internal/engine/sched"
	"baton/internal/engine/tuning"
)

// overtakingShare of the downlink is what repairs may take together while one of them overtakes the others.
// The rest is the room in which that one gains speed.
const overtakingShare = 0.9

// overtaking shares the downlink among repairs by their [share.Precedence]. TCP would give a last copy one part in
// as many as there are flows. So while a last copy is being fetched, lesser repairs ask only for what it leaves of
// the line's rate. A repair whose holder is slow leaves nearly all of it.
type overtaking struct {
	foremost share.Precedence // of the repairs that have begun
	// paces has a pace for each lesser precedence. Repairs of that precedence pay it, and so do all repairs above it.
	paces [share.LastCopy]sched.Pace
}

func newOvertaking(bandwidth int64) (o overtaking) {
	o.setBandwidth(bandwidth)
	return o
}

func (o *overtaking) setBandwidth(bandwidth int64) {
	for p := range o.paces {
		o.paces[p].Rate = overtakingShare * float64(bandwidth)
	}
}

// rankRepairs brings the precedence of each repair up to date.
func (m *Machine) rankRepairs() {
	for _, s := range m.active {
		for _, f := range s.filling {
			d := f.repair
			if d == nil {
				continue
			}
			if holders, staying := m.holdersLeft(f); d.Recount(holders, staying, s.admitted.Copies) {
				if m.repairs.stale = true; !d.began.IsZero() && !f.placed {
					m.setCharge(f, d.charge())
				}
			}
		}
	}
	m.findForemost()
}

// holdersLeft counts the holders of a repair's lot that are on the roster and not known to be down, and those of
// them that don't drain. Once the repair has begun they include those that the keepers have named, so the orderer's
// word no longer decides.
func (m *Machine) holdersLeft(f *fill) (holders, staying int) {
	peers := f.repair.order.Peers
	if f.repair.stripe != nil {
		peers = f.repair.stripe[f.parent.admitted.Geometry.Column(f.index)]
	}
	for _, peer := range peers {
		if relay, listed := m.Facts.Roster().Get(peer.ID); listed && peer.ID != m.Self && !m.sched.Peer(peer.ID).Down {
			if holders++; !relay.Draining {
				staying++
			}
		}
	}
	return holders, staying
}

// findForemost notes the highest precedence that is being fetched. What lesser repairs have asked
// for is still on its way when that rises, so they first wait until the line has carried it.
func (m *Machine) findForemost() {
	o, foremost, asked := &m.repairs.overtaking, share.Routine, 0
	for d, f := range m.repairs.of {
		if asked += f.charged; !f.repair.began.IsZero() {
			foremost = max(foremost, d.Precedence())
		}
	}
	for p := o.foremost; p < foremost; p++ {
		o.paces[p] = sched.Pace{Rate: o.paces[p].Rate}
		o.paces[p].Pay(m.now, asked)
	}
	o.foremost = foremost
}

// yields reports whether f has to wait before it asks for more, and has the machine woken when that ends.
func (m *Machine) yields(f *fill) bool {
	o := &m.repairs.overtaking
	if f == nil || f.repair == nil || f.placed || f.repair.Precedence() >= o.foremost {
		return false
	}
	until := o.paces[f.repair.Precedence()].Next()
	if !m.now.Before(until) {
		return false
	}
	m.out.Wake(until)
	return true
}

// asked notes that f has just asked for so many bytes. No pace falls further behind than by what can be
// on its way at once, since the line may be faster than it is declared.
func (o *overtaking) asked(f *fill, bytes int, now time.Time) {
	for p := share.Routine; f != nil && f.repair != nil && p < o.foremost && p <= f.repair.Precedence(); p++ {
		if pace := &o.paces[p]; pace.Next().Sub(now).Seconds()*pace.Rate < tuning.PullBytes {
			pace.Pay(now, bytes)
		}
	}
}
