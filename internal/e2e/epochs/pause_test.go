package epochs_test

import (
	"context"
	"flag"
	"sync"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

var relays = flag.Int("relays", 8, "in BenchmarkPause")

// BenchmarkPause replaces a record node in each iteration, at the real timers, while users
// run one command after another. It reports the longest that any of them took.
func BenchmarkPause(b *testing.B) {
	alive := func(*cluster.Node) error { return nil }
	for name, kind := range map[string]struct {
		records   int
		fail      func(*cluster.Node) error
		otherDown bool // so that every quorum needs the new node
	}{
		"alive": {5, alive, false}, "dead": {5, (*cluster.Node).Kill, false}, "frozen": {5, (*cluster.Node).Pause, false},
		"another is down": {5, alive, true}, "dead, of seven": {7, (*cluster.Node).Kill, false},
	} {
		b.Run(name, func(b *testing.B) {
			c := ct.Start(b, cluster.Options{Relays: *relays, Records: kind.records})
			alice, bob := c.User("alice"), c.User("bob")
			path, _ := ct.Package(b, 0, 200_000, 1)
			known := ct.Must(alice.Send(b.Context(), path, "bob"))(b).Delivery
			if kind.otherDown {
				ct.Check(b, c.Records()[4].Kill())
			}
			ctx, stop := context.WithCancel(b.Context())
			var users sync.WaitGroup
			var status, send, receive time.Duration
			timed := func(longest *time.Duration, run cluster.Result) {
				if *longest = max(*longest, run.Wall); run.Code != 0 {
					b.Error(run.Err())
				}
			}
			users.Go(func() {
				for ctx.Err() == nil {
					timed(&status, bob.Run(b.Context(), "status", known))
				}
			})
			users.Go(func() {
				for ctx.Err() == nil {
					sent, _ := alice.Send(b.Context(), path, "bob", "--again", "--keep", "0")
					got, _ := bob.Receive(b.Context(), sent.Delivery, b.TempDir())
					timed(&send, sent.Run)
					timed(&receive, got.Run)
				}
			})
			for i := 0; b.Loop(); i++ {
				old := c.Records()[i%4]
				ct.Check(b, kind.fail(old))
				ct.Must(c.Replace(b.Context(), old))(b)
				time.Sleep(3 * time.Second) // users go on in the new epoch
			}
			stop()
			users.Wait()
			b.ReportMetric(status.Seconds(), "status-s")
			b.ReportMetric(send.Seconds(), "send-s")
			b.ReportMetric(receive.Seconds(), "receive-s")
		})
	}
}
