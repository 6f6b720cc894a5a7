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
	// Under a limit all that is asked for waits in the sockets. With none most of it
	// waits at the relays, whose disks need the queue, and is not lost.
	near := tuning.NearBytes
	if m.config.Limit == 0 {
		near *= 3
	}
	m.memory = tuning.BesideListing(m.g.ListingBytes)
	if count > 0 {
		m.memory = min(m.memory, rebuildBytes+near+int(2*(sum/count).Seconds()*tuning.FastestLink))
	}
}

func (m *Machine) limitMemory() {
	if m.budget.Limit = m.memory; len(m.taking)*m.g.PieceBytes > unwrittenBytes {
		m.budget.Limit = 0
	}
}
