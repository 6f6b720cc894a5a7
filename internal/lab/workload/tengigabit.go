package workload

import "time"

const tenGigabitName = "ten-gigabit"

// tenGigabit is one send and one receive at 10 Gbit/s, 80 ms from 32 relays that have room for it, with no fault.
func tenGigabit(seed uint64) Workload {
	const queue = 50 * time.Millisecond
	w := Workload{Name: tenGigabitName, Seed: seed, Keep: time.Hour, TimeScale: 1, Timeout: 5 * time.Minute, Apart: true}
	for range RecordNodes {
		w.Records = append(w.Records, Line{Mbit: 1000, Queue: queue})
	}
	for range 32 {
		w.Relays = append(w.Relays, Relay{Line: Line{Region: 1, Mbit: 3000, Queue: queue}, DiskBytes: 20e9})
	}
	user := Trip{Line: Line{Mbit: 10_000, Queue: queue}}
	w.Deliveries = []Delivery{{Bytes: 20e9, Sender: user, Recipients: []Trip{user}}}
	return w
}
