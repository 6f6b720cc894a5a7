package workload

import (
	"slices"
	"testing"
	"time"
)

// ideal returns the outcomes if every transfer filled its line.
func ideal(w Workload) (outcomes []Outcome) {
	for i, d := range w.Deliveries {
		for user, t := range append([]Trip{d.Sender}, d.Recipients...) {
			outcomes = append(outcomes, Outcome{Delivery: i, Recipient: user - 1, Bytes: d.Bytes, Line: t.Line, Started: t.At, Wait: t.Needs(d.Bytes)})
		}
	}
	return outcomes
}

func TestFleetsAreAllLiveAtTheirFaultsAndFitTheirMachines(t *testing.T) {
	for _, f := range fleets {
		for seed := range uint64(20) {
			w := named(t, f.name(), seed)
			trips, struck := ideal(w), w.Faults[0].At
			var sending, receiving int
			var end time.Duration
			for _, o := range trips {
				if end = max(end, o.Started+o.Wait); o.Started < struck && struck < o.Started+o.Wait && o.Sends() {
					sending++
				} else if o.Started < struck && struck < o.Started+o.Wait {
					receiving++
				}
			}
			at, asked := w.Peak()
			fastest := slices.MaxFunc(w.Relays, func(a, b Relay) int { return int(a.Mbit - b.Mbit) })
			if seed == 1 {
				t.Logf("%s: %d sends and %d receives at the faults, %.0f Mbit/s at %v, relays of up to %.0f Mbit/s with %.1f GB, the end at %v",
					w.Name, sending, receiving, asked, at, fastest.Mbit, float64(fastest.DiskBytes)/1e9, end)
			}
			if live := MostLive(trips); live != len(w.Deliveries) || min(sending, receiving) < max(len(w.Deliveries)/5, 1) {
				t.Errorf("%s, seed %d: %d deliveries are live at once, and the faults meet %d sends and %d receives", w.Name, seed, live, sending, receiving)
			}
			if end > 11*time.Minute || fastest.Mbit > 125 || fastest.DiskBytes > 8e9 || asked < w.ReachableUplink()/2 {
				t.Errorf("%s, seed %d: it ends at %v, asks for %.0f Mbit/s, and has a relay of %+v", w.Name, seed, end, asked, fastest)
			}
			if f.machines == 1000 && (len(w.Deliveries) != 300 || (at+10*time.Second-struck).Abs() > time.Minute) {
				t.Errorf("seed %d has %d deliveries, its peak at %v and its faults at %v", seed, len(w.Deliveries), at, struck)
			}
		}
	}
}
