package download

import (
	"time"

	"baton/internal/engine/tuning"
)

const (
	// rebuildBytes is the part of the memory that pulls leave free for the output buffers of rebuilds.
	rebuildBytes = 32 << 20
	// unwrittenBytes may wait for a disk that is slower than the downlink.
	unwrittenBytes = rebuildBytes / 2
)

// A window is the memory for pieces that are under way.
type window struct {
	bytes int
	rate  float64
	kept  int64 // all that had arrived, at the last fit
	at    time.Time
}

// fitMemory sizes the window. It allows no more pieces under way than the holders and their round trips need,
// since a kill loses those pieces.
func (m *Machine) fitMemory() {
	var trips, heard time.Duration
	holders := map[*relay]bool{}
	for l := range m.openLots() {
		for _, h := range l.holders {
			if peer := m.sched.Peer(h.peer.ID); !holders[h.relay] && !peer.Heard.IsZero() {
				trips, heard = trips+peer.RoundTrip, heard+1
			}
			holders[h.relay] = true
		}
	}
	totals, w := m.sched.Totals(), &m.window
	pieces := min(max(len(holders), tuning.LeastOpenPieces), tuning.MostOpenPieces)
	w.bytes = pieces * max(m.g.PieceBytes, 1<<20)
	if heard > 0 {
		// The average lags while the rate doubles, so at the start the latest rate counts. Later, a window that
		// followed each burst would shrink after it, and idle the downlink.
		rate, latest := totals.Rate, totals.Kept-w.kept
		if latest > w.kept/2 {
			rate = max(rate, float64(latest)/m.now.Sub(w.at).Seconds())
		}
		w.bytes = max(w.bytes, int(tuning.OpenTrips*(trips/heard).Seconds()*rate))
	}
	w.rate, w.kept, w.at = totals.LineRate, totals.Kept, m.now
}

func (m *Machine) limitMemory() {
	sums := m.sums * m.g.SealedBytes() // rebuilds take no memory from the pulls
	m.budget.Limit = min(rebuildBytes+m.window.bytes+sums, tuning.BesideListing(m.g.ListingBytes, m.window.rate))
	if len(m.taking)*m.g.PieceBytes > unwrittenBytes {
		m.budget.Limit = 0
	}
}
