package recordnode

import (
	"errors"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/remote/quorum"
)

func (n *testNet) lend(lender *recordtest.Delivery, to delivery.ID) error {
	lender.Seq++
	return n.propose(lender, lender.Sign(n.alice.Key, statement.Loan{Delivery: lender.ID, Seq: lender.Seq, To: to}))
}

// patch hands off a version that borrows from earlier and replaces it.
func (n *testNet) patch(earlier *recordtest.Delivery, to ...*recordtest.Member) *recordtest.Delivery {
	d, ids := n.offer(n.alice, 1<<20, statement.Offer{}), []delivery.ID{earlier.ID}
	check(n.t, n.admit(d))
	check(n.t, n.propose(d, d.Sign(n.alice.Key, statement.Version{Delivery: d.ID, Seq: 1, Earlier: ids, Lenders: ids, Loans: d.Attach([]byte("loans"))})))
	check(n.t, n.lend(earlier, d.ID))
	check(n.t, n.propose(d, d.Handoff(n.relays, to...)...))
	check(n.t, n.propose(earlier, earlier.Sign(n.alice.Key, statement.Replacement{Delivery: earlier.ID, Seq: earlier.Seq + 1, By: d.ID})))
	earlier.Seq++
	return d
}

func TestALoanOutlastsItsLendersEndAndAnOldDisk(t *testing.T) {
	long.Only(t)
	t.Parallel()
	n := startNet(t, netOptions{timers: quickGossip})
	first := n.handOff(statement.Offer{}, n.bob)
	restore := n.snapshot(0)
	second := n.patch(first, n.carol)
	check(t, n.propose(first, first.Cancel()))
	n.stop(0)
	restore()
	n.start(0)
	n.kept(first, 0, 1, 2, 3, 4)
	n.awaitRelays(0)
	barred := func(who *recordtest.Member) bool {
		reply := must(call(n, n.relays[0].Key, 0, wire.RecordReaders, wire.ReadersRequest{Deliveries: []delivery.ID{first.ID}}))(t)
		return reply.Readers[0].Bars(first.ID, who.ID())
	}
	eventually(t, "only the patch's parties are served", func() bool { return barred(n.bob) && !barred(n.carol) && !barred(n.alice) })
	check(t, n.propose(second, second.Name(n.bob), second.Revoke(n.carol)))
	eventually(t, "the lender follows the patch's recipients", func() bool { return !barred(n.bob) && barred(n.carol) })
	n.complete(second, n.bob)
	n.awaitRelease(second, record.Delivered)
	n.awaitRelease(first, record.Cancelled)
}

func TestNoTwoDeliveriesKeepEachOther(t *testing.T) {
	long.Only(t)
	t.Parallel()
	n := startNet(t, netOptions{})
	first := n.handOff(keep, n.bob)
	second, others := n.patch(first, n.bob), n.offer(n.User("dave", 10<<20), 1<<20, keep)
	check(t, n.admit(others))
	for _, to := range []delivery.ID{first.ID, second.ID, others.ID} {
		if err := n.lend(second, to); !errors.Is(err, quorum.ErrRefused) {
			t.Errorf("a loan to %s: %v", to.Short(), err)
		}
	}
}

func TestNobodyWaitsForOneWhoHasALaterVersion(t *testing.T) {
	long.Only(t)
	t.Parallel()
	n := startNet(t, netOptions{timers: func(timers *network.Timers) { timers.Abandon, timers.Gossip = 3*time.Second, leastGossip }})
	alone, shared := n.handOff(statement.Offer{}, n.bob), n.handOff(statement.Offer{}, n.bob, n.carol)
	for _, earlier := range []*recordtest.Delivery{shared, alone} {
		n.complete(n.patch(earlier, n.bob), n.bob)
	}
	n.awaitRelease(alone, record.Expired)
	n.kept(shared, 0, 1, 2, 3, 4)
	n.complete(shared, n.carol)
	n.awaitRelease(shared, record.Expired)
}
