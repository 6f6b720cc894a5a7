package hold

import (
	"time"

	"baton/internal/core/share"
	"baton/internal/engine/sched"
	"baton/internal/engine/tuning"
)

// overtakingShare of the downlink is what mends may take together while one of them overtakes the others.
// The rest is the room in which that one gains speed.
const overtakingShare = 0.9

// overtaking shares the downlink among mends by their [share.Precedence]. TCP would give a last copy one part
// in as many as there are flows. So while one is being fetched, lesser mends ask only for what it leaves
// of the link's rate. One whose holder is slow leaves nearly all of it.
type overtaking struct {
	foremost share.Precedence // of the mends that have begun
	// paces has one for each lesser precedence. It is paid by that one, and by all above it.
	paces [share.LastCopy]sched.Pace
}

func newOvertaking(link int64) (o overtaking) {
	for p := range o.paces {
		o.paces[p].Rate = overtakingShare * float64(link)
	}
	return o
}

// judgeMends brings the precedence of each mend up to date.
func (m *Machine) judgeMends() {
	for _, s := range m.active {
		for _, f := range s.filling {
			if d := f.mend; d != nil && d.Recount(m.holdersLeft(f), s.admitted.Copies) {
				if m.mends.stale = true; !d.began.IsZero() && !f.placed {
					m.setCharge(f, d.charge())
				}
			}
		}
	}
	m.findForemost()
}

// holdersLeft counts the holders of a mend's lot that are on the roster and not known to be down. Once the mend
// has begun they include those that the keepers have named, so the orderer's word no longer decides.
func (m *Machine) holdersLeft(f *fill) (holders int) {
	peers := f.mend.order.Peers
	if f.mend.stripe != nil {
		peers = f.mend.stripe[f.shelf.admitted.Geometry.Column(f.index)]
	}
	for _, peer := range peers {
		if _, _, listed := m.listed(peer.ID); listed && peer.ID != m.Self && !m.sched.Peer(peer.ID).Down {
			holders++
		}
	}
	return holders
}

// findForemost notes the highest precedence that is being fetched. What lesser mends have asked
// for is still on its way when that rises, so they first wait until the link has carried it.
func (m *Machine) findForemost() {
	o, foremost, asked := &m.mends.overtaking, share.Routine, 0
	for d, f := range m.mends.of {
		if asked += f.charged; !f.mend.began.IsZero() {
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
	o := &m.mends.overtaking
	if f == nil || f.mend == nil || f.placed || f.mend.Precedence() >= o.foremost {
		return false
	}
	until := o.paces[f.mend.Precedence()].Next()
	if !m.now.Before(until) {
		return false
	}
	m.out.Wake(until)
	return true
}

// asked notes that f has just asked for so many bytes. No pace falls further behind than by what can be
// on its way at once, since the link may be faster than it is declared.
func (o *overtaking) asked(f *fill, bytes int, now time.Time) {
	for p := share.Routine; f != nil && f.mend != nil && p < o.foremost && p <= f.mend.Precedence(); p++ {
		if pace := &o.paces[p]; pace.Next().Sub(now).Seconds()*pace.Rate < tuning.PullBytes {
			pace.Pay(now, bytes)
		}
	}
}
