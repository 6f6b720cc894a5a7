package sim

import (
	"math"
	"time"

	"baton/internal/core/uplink"
)

// testLines has each relay that overstates its uplink test it once the daemon would, and go by the result. No router
// here shows a queue, which is the worst case. Before the start, a relay is taken to have been busy.
func (w *world) testLines(now time.Duration) {
	if w.Overstated <= 1 {
		return
	}
	for _, index := range w.live[w.staying:] {
		r := &w.all[index]
		if _, place := math.Modf(float64(index) * math.Phi); r.tested || r.shift != nil || place < w.Lying {
			continue
		}
		if r.moved += r.up.perTick + r.down.perTick; now > 0 {
			r.moved -= r.up.room(w.turn, 0) + r.down.room(w.turn, 0)
		}
		rate, at := int64(float64(r.Uplink)/w.Overstated), epoch.Add(now)
		lately := uplink.Traffic{For: now - r.joined, Moved: r.moved, Best: rate, Volunteers: len(w.roster.Volunteers().Keys)}
		if r.tested = (uplink.Record{}).Due(at, r.Uplink, 0, lately); r.tested {
			r.Uplink = uplink.Record{}.With(uplink.Test{At: at, Rate: rate}).Counted(r.Uplink)
			r.orders.SetBandwidth(r.Uplink)
		}
	}
}
