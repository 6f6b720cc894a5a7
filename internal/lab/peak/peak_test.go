package peak

import (
	"testing"
	"time"
)

func TestThePeakIsHardEnoughOnEverySeed(t *testing.T) {
	for seed := range uint64(200) {
		w := Peak(seed, 1)
		if demand := w.Demand() / w.Uplink(); demand < 0.5 {
			t.Errorf("seed %d asks for %.2f of the uplink", seed, demand)
		}
		if 20*len(w.Leaves) < len(w.Relays) || len(w.Deliveries[0].Recipients) != 40 {
			t.Errorf("seed %d: %d relays leave, and the crowd is %d", seed, len(w.Leaves), len(w.Deliveries[0].Recipients))
		}
		for _, d := range w.Deliveries {
			for _, trip := range append([]Trip{d.Sender}, d.Recipients...) {
				if needs := trip.Link.needs(d.Bytes); needs < 20*time.Second {
					t.Errorf("seed %d has a transfer of %s", seed, needs)
				}
			}
		}
	}
}

func TestIdleTimeIsSplitAroundTheFullLink(t *testing.T) {
	const link Link = 8
	var all readings
	start, moved := time.Unix(0, 0), 0.0
	for second, share := range []float64{0, 0.5, 1, 0.75, 1, 0, 0} {
		moved += share * link.wireRate()
		all = append(all, reading{at: start.Add(time.Duration(second) * time.Second), up: map[string]float64{"a": moved}})
	}
	got := all.idle(link, start, start.Add(5500*time.Millisecond), func(r reading) float64 { return r.up["a"] })
	if want := (Idle{0.5, 0.25, 1.5}); got != want {
		t.Errorf("idle for %+v, want %+v", got, want)
	}
}

func TestAnUnfinishedSendIsTheWorstAndNotAdmitted(t *testing.T) {
	r := Report{Transfers: []Transfer{{Role: Sender, Bytes: 3, Stretch: 1.1}, {Role: Sender, Bytes: 1, Stretch: 4, Unfinished: true}}}
	if r.sumUp(); r.Admitted != 0.75 || r.Senders.P99 != 4 || r.Unfinished != 1 {
		t.Errorf("got %+v", r)
	}
}
