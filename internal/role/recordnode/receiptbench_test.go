package recordnode

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/recordtest"
)

// A crowd is two nodes with a delivery of which each recipient has taken a quarter, and half have signed.
type crowd struct {
	*stage
	t           testing.TB
	first, peer *node
	d           *recordtest.Delivery
	pending     []*recordtest.Member
}

func newCrowd(t testing.TB, size int) *crowd {
	s := newStage(t)
	c := &crowd{stage: s, t: t, first: s.start(t, 0), peer: s.start(t, 1), d: s.Offer(s.User("alice", 0), 1000, keep)}
	s.serving[0].Store(c.first)
	s.serving[1].Store(c.peer)
	recipients := people()[:size]
	statements := append([]signed.Message{c.d.Offer}, c.d.Handoff(s.Relays(3), recipients...)...)
	for i, m := range recipients {
		statements = append(statements, c.d.Collect(m))
		for step := range 5 {
			statements = append(statements, c.d.Progress(m, 1+step, step))
		}
		if i < size/2 {
			receipt := c.d.Complete(m)
			statements = append(statements, receipt, c.d.Timestamp(2, receipt, time.Now()), c.d.Timestamp(3, receipt, time.Now()), c.d.Timestamp(4, receipt, time.Now()))
		}
	}
	set := must(record.Restore(s.Net, c.d.ID, c.d.Entries(statements...)))(t)
	for _, n := range []*node{c.first, c.peer} {
		check(t, n.store.update(t.Context(), func(x *txn) error {
			for _, data := range c.d.Attachments {
				x.attach(c.d.ID, statement.AttachmentHash(data), data)
			}
			return merging(set)(x)
		}))
	}
	c.pending = recipients[size/2:]
	return c
}

// receipt has measure run each thing that the next recipient's receipt has a node do.
func (c *crowd) receipt(measure func(step string, do func())) {
	m, ctx := c.pending[0], c.t.Context()
	c.pending = c.pending[1:]
	receipt := c.d.Complete(m)
	request := wire.WriteRequest{Delivery: c.d.ID, Entries: c.d.Entries(receipt), Date: append(wire.WriteRequest{}.Date, receipt.Hash())}
	measure("write", func() { must(c.first.write(ctx, m.ID(), request))(c.t) })
	measure("view", func() { must(c.first.view(ctx, m.ID(), wire.ReadRequest{Delivery: c.d.ID}))(c.t) })
	measure("merge", func() { check(c.t, c.peer.mergeFrom(ctx, c.Net, c.Net.Records[0], false)) })
	check(c.t, c.first.mergeFrom(ctx, c.Net, c.Net.Records[1], false))
}

// BenchmarkReceipt reports the medians of 40 receipts, with no sync. Run it with -benchtime 1x.
func BenchmarkReceipt(b *testing.B) {
	const receipts = 40
	for _, size := range []int{100, 1000} {
		b.Run(fmt.Sprint("among ", size), func(b *testing.B) {
			c, took := newCrowd(b, size), map[string][]time.Duration{}
			for range receipts {
				c.receipt(func(step string, do func()) {
					began := time.Now()
					do()
					took[step] = append(took[step], time.Since(began))
				})
			}
			for step, times := range took {
				slices.Sort(times)
				b.ReportMetric(milliseconds(times[receipts/2]), step+"-ms")
			}
			b.ReportMetric(float64(c.peer.client.Line().Received())/receipts/1000, "merged-kB")
		})
	}
}
