package download

import (
	"time"

	"baton/internal/engine/tuning"
)

const (
	// rebuildBytes is the part of the memory that pulls leave to the sums of rebuilds.
	rebuildBytes = 32 << 20
	// unwrittenBytes may wait for a disk that is slower than the link.
	unwrittenBytes = rebuildBytes / 2
)

// fitMemory opens no more pieces than the way to the holders needs, since a kill loses them.
func (m *Machine) fitMemory() {
	var sum, count time.Duration
	for l := range m.openLots() {
		for _, h := range l.holders {
			if peer := m.sched.Peer(h.peer.ID); !peer.Heard.IsZero() {
				sum, count = sum+peer.RoundTrip, count+1
			}
		}
	}
	var underWay float64
	if count > 0 {
		underWay = tuning.OpenTrips * (sum / count).Seconds() * m.sched.Totals().Rate
	}
	m.memory = rebuildBytes + max(tuning.OpenPieces*max(m.g.PieceBytes, 1<<20), int(underWay))
}

func (m *Machine) limitMemory() {
	m.budget.Limit = min(m.memory+m.sums*m.g.SealedBytes(), tuning.BesideListing(m.g.ListingBytes)) // sums take nothing from the pulls
	if len(m.taking)*m.g.PieceBytes > unwrittenBytes {
		m.budget.Limit = 0
	}
}
