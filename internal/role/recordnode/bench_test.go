package recordnode

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/lab/kit/recordtest"
)

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// BenchmarkDelivery reports the median time of each step of a small delivery.
func BenchmarkDelivery(b *testing.B) {
	n := startNet(b, netOptions{})
	took := map[string][]time.Duration{}
	step := func(name string, do func()) {
		start := time.Now()
		do()
		took[name] = append(took[name], time.Since(start))
	}
	for b.Loop() {
		d := n.offer(n.alice, 1<<20, statement.Offer{})
		statements := []signed.Message{d.Name(n.bob), d.Seal(), d.Certify(d.RollCall(n.relays))}
		step("admit", func() { check(b, n.admit(d)) })
		step("certify", func() { check(b, n.propose(d, statements...)) })
		step("read", func() { n.read(d) })
		step("complete", func() { n.complete(d, n.bob) })
		step("release", func() { eventually(b, "it is released", func() bool { return n.released(d) }) })
	}
	for name, times := range took {
		slices.Sort(times)
		b.ReportMetric(milliseconds(times[len(times)/2]), name+"-ms")
	}
}

// BenchmarkManyDeliveries starts a node on 3,000 live and 27,000 ended
// deliveries.
func BenchmarkManyDeliveries(b *testing.B) {
	const live, all, batch = 3000, 30_000, 500
	n := startNet(b, netOptions{})
	n.stop(0, 1, 2, 3, 4)
	s, stop := runStore(b, n.World, n.file(0), func([]change) {})
	var group sync.WaitGroup
	for first := 0; first < all; first += batch {
		group.Go(func() {
			var writes []func(*txn) error
			for i := first; i < first+batch; i++ {
				writes = append(writes, n.wholeDelivery(i, i >= live))
			}
			if err := s.updateAll(b.Context(), writes); err != nil {
				b.Error(err)
			}
		})
	}
	group.Wait()
	stop()
	for i := 1; i < 5; i++ {
		check(b, os.WriteFile(n.file(i), must(os.ReadFile(n.file(0)))(b), 0o600))
		copied := must(openStore(n.file(i), n.Net, n.Nodes[0].ID(), present))(b)
		copied.self, copied.committed = n.Nodes[i].ID(), func([]change) {}
		copied.commit(nil)
		check(b, copied.close())
	}
	clear(s.cache)
	n.start(1, 2, 3, 4)
	for b.Loop() {
		heap, start := heapBytes(), time.Now()
		n.start(0)
		b.ReportMetric(milliseconds(time.Since(start)), "start-ms")
		b.ReportMetric(float64(heapBytes()-heap)/1e6, "heap-MB")
		b.ReportMetric(float64(must(os.Stat(n.file(0)))(b).Size())/all, "B/delivery")
		n.stop(0)
	}
}

func heapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func (n *testNet) wholeDelivery(i int, ended bool) func(*txn) error {
	d := n.Offer(n.alice, 1, statement.Offer{Salt: recordtest.Salt(i)})
	statements := []signed.Message{d.Offer, d.Name(n.bob), d.Seal(), d.Certify(d.RollCall(n.relays[:3]))}
	if ended {
		statements = append(statements, d.Collect(n.bob), d.Complete(n.bob))
		for _, node := range n.Nodes[:4] {
			statements = append(statements, n.Sign(node, statement.ReleaseVote{Delivery: d.ID, Reason: statement.Delivered, Seen: d.Seq}))
		}
	}
	set, err := record.Restore(n.Net, d.ID, d.Entries(statements...))
	return func(t *txn) error {
		if err != nil {
			return err
		}
		for _, data := range d.Attachments {
			t.attach(d.ID, statement.AttachmentHash(data), data)
		}
		return merging(set)(t)
	}
}
