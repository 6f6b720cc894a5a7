package workload

import (
	"math"
	"time"
)

// soak has two hours of light and steady work with true timers and churn. Every delivery is released
// again within minutes, so whatever a node still gains in the second hour, it gains without bound.
func soak(seed uint64) Workload {
	const (
		relays, lasts, every  = 66, 2 * time.Hour, 24 * time.Second // 59 relays stay to the end
		leastBytes, mostBytes = 200e3, 20e6
		waits, queue          = 4 * time.Minute, 100 * time.Millisecond
	)
	rng := random(seed, 5)
	link := func(mbit float64) Link { return Link{Region: rng.IntN(len(RoundTrips)), Mbit: mbit, Queue: queue} }
	w := Workload{Name: "soak", Seed: seed, Keep: time.Minute, TimeScale: 1, DownOverUp: 4, Timeout: lasts + 10*time.Minute}
	for i := range RecordNodes {
		w.Records = append(w.Records, Link{Region: i % len(RoundTrips), Mbit: 100, Queue: queue})
	}
	for i := range relays {
		w.Relays = append(w.Relays, Relay{Link: link(50), DiskBytes: 20e9, OutboundOnly: i%3 == 0})
	}
	for at := time.Duration(0); at+waits <= lasts; at += every {
		bytes := int64(leastBytes * math.Pow(mostBytes/leastBytes, rng.Float64()))
		w.Deliveries = append(w.Deliveries, Delivery{Bytes: bytes, Sender: Trip{link(20), at}, Recipients: []Trip{{link(20), at + waits}}})
	}
	w.churn(rng, lasts)
	return w
}
