package seeded

import (
	"testing"
	"time"

	"baton/internal/lab/kit/long"
	"baton/internal/lab/workload"
)

// More senders want a connection to each relay than it has room for. They once pushed each other out for ever.
func TestSendsEndAmongRelaysThatAreShortOfConnections(t *testing.T) {
	t.Parallel()
	long.Only(t)
	const relays, senders, mostAccepted = 60, 20, 24
	s := Scenario{
		work: func(seed uint64) workload.Workload {
			w := plain(seed, relays, 3)
			for i := range senders {
				line := workload.Line{Region: i % 3, Mbit: 2, Queue: 250 * time.Millisecond}
				d := single(40*line.PayloadRate(), line)
				d.Sender.At = time.Duration(i) * time.Second / 4
				w.Deliveries = append(w.Deliveries, d)
			}
			w.TimeScale = 1
			return w
		},
		prepare: func(net *Network) {
			for _, r := range net.Relays {
				line := r.Line()
				line.MaxAccepted = mostAccepted
				r.SetLine(line)
			}
		},
		limit: 4 * time.Minute,
	}
	if result := s.Run(1, nil); result.Broken != nil {
		t.Error(result.Broken)
	}
}
