package workload

import "time"

// A busyRush is the recipe for a crowd among relays whose uplinks other deliveries nearly fill.
// Its deliveries and faults are those of a [fleet], and its relays and timers those of a [Premiere].
type busyRush struct {
	name string
	fleet
	slower float64 // divides the relays' lines
}

// The first has true rates and needs many machines. The second is for a few cores.
var busyRushes = []busyRush{
	{"busy", fleet{0, 60, classes(100, 99, 100), 300, 20e9, 4, 1000, 1000}, 1},
	{"busy-small", fleet{0, 40, []class{{6, []float64{2, 5}, [2]float64{301, 305}, [2]float64{0, 5}}}, 300, 400e6, 4, 20, 20}, 60},
}

// draw lets no punch work, so that the reachable relays alone serve the recipients.
func (b busyRush) draw(seed uint64) Workload {
	w := b.fleet.draw(seed)
	w.Name, w.TimeScale, w.DownOverUp, w.Timeout, w.NoPunches = b.name, 1, 4, 15*time.Minute, true
	w.Relays = Crowds{Relays: b.relays}.Draw(seed, 0).Relays
	for i := range w.Relays {
		w.Relays[i].Region, w.Relays[i].DiskBytes = i/2%len(RoundTrips), 100e9
	}
	return w.Under(b.slower)
}
