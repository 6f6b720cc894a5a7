package recordnode

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/admission"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/recordtest"
)

// attachmentsOf returns how many of d's attachments a node has.
func (n *testNet) attachmentsOf(d *recordtest.Delivery, i int) (count int) {
	for _, data := range d.Attachments {
		request := wire.AttachmentRequest{Delivery: d.ID, Hash: statement.AttachmentHash(data)}
		if _, err := call(n, d.Sender.Key, i, wire.RecordAttachment, request); err == nil {
			count++
		}
	}
	return count
}

func TestAnEndedDeliveryLeavesLittle(t *testing.T) {
	t.Parallel()
	n, ctx := startNet(t, netOptions{timers: quickGossip}), t.Context()
	cancelled, delivered := n.offer(n.alice, 1<<30, keep), n.handOff(statement.Offer{}, n.bob)
	check(t, n.admit(cancelled))
	check(t, n.propose(cancelled, cancelled.Name(n.bob), cancelled.Seal()))
	check(t, n.propose(cancelled, cancelled.Cancel()))
	n.complete(delivered, n.bob)
	n.awaitRelease(cancelled, record.Cancelled)
	n.awaitRelease(delivered, record.Delivered)
	for i := range n.nodes {
		eventually(t, "only the delivered one's lot roots and two wrapped keys are left", func() bool {
			return n.attachmentsOf(cancelled, i) == 0 && n.attachmentsOf(delivered, i) == 3
		})
	}
	eventually(t, "the cancelled offer has left the inbox", func() bool {
		return !slices.Contains(must(n.as(n.bob).List(ctx))(t), cancelled.ID)
	})
	if len(must(n.as(n.bob).List(ctx))(t)) != 1 || len(must(n.as(n.alice).List(ctx))(t)) != 2 {
		t.Error("the recipient should list one delivery, and the sender both")
	}
	if r := must(n.as(n.bob).Resolve(ctx, cancelled.ID.Short()))(t); r.State != record.Cancelled {
		t.Errorf("the recipient finds it %s", r.State)
	}
	must(record.VerifyProof(n.read(delivered).Proof(), n.Net))(t)
}

func TestAnInviteHasOnlySoMuchOnRecord(t *testing.T) {
	t.Parallel()
	n := startNet(t, netOptions{timers: quickGossip})
	live := n.handOff(keep, n.bob)
	all := []int{0, 1, 2, 3, 4}
	n.stop(all...)
	for _, i := range all { // as after a long life, with room for a few more offers
		db := must(bolt.Open(n.file(i), 0o600, nil))(t)
		check(t, db.Update(func(tx *bolt.Tx) error {
			return tx.Bucket(metaBucket).Put(keptKey(n.alice.Serial), binary.AppendVarint(nil, admission.RecordBytes/4*3-60_000))
		}))
		check(t, db.Close())
	}
	n.start(all...)
	n.awaitRelays(all...)
	for ended := 0; ; ended++ {
		d := n.offer(n.alice, 1, keep)
		if err := n.admit(d); fault.Later.Has(err) && strings.Contains(err.Error(), "records of your deliveries") && ended > 0 {
			break
		} else if err != nil || ended > 60 {
			t.Fatalf("after %d cancelled offers: %v", ended, err)
		}
		check(t, n.propose(d, d.Cancel()))
		n.awaitRelease(d, record.Cancelled)
	}
	check(t, n.propose(live, live.Name(n.carol)))
	check(t, n.admit(n.offer(n.bob, 1, keep)))
}

func TestAWithdrawnRecipientPinsNothing(t *testing.T) {
	t.Parallel()
	n, ctx := startNet(t, netOptions{timers: func(timers *network.Timers) { timers.Abandon = 3 * time.Second }}), t.Context()
	for _, user := range []*recordtest.Member{n.bob, n.carol} {
		check(t, n.as(user).Join(ctx, user.Membership))
	}
	alone, shared := n.handOff(statement.Offer{}, n.carol), n.handOff(statement.Offer{}, n.bob, n.carol)
	check(t, n.caller(n.Key).quorum.Withdraw(ctx, n.carol.Serial))
	ids := []identity.ID{n.bob.ID(), n.carol.ID()}
	if got := must(n.as(n.alice).Withdrawn(ctx, ids))(t); !slices.Equal(got, ids[1:]) {
		t.Errorf("withdrawn: %v", got)
	}
	n.awaitRelease(alone, record.Expired)
	n.kept(shared, 0, 1, 2, 3, 4)
	n.complete(shared, n.bob)
	n.awaitRelease(shared, record.Expired)
}

func TestASavedGrantBuysNoHandoff(t *testing.T) {
	t.Parallel()
	n := startNet(t, netOptions{timers: func(timers *network.Timers) { timers.OfferHold = time.Millisecond }})
	dave := n.User("dave", 10<<20)
	saved, next := n.offer(dave, 6<<20, keep), n.offer(dave, 6<<20, keep)
	grant := must(n.as(dave).Admit(t.Context(), saved.Offer))(t)
	eventually(t, "the hold has lapsed", func() bool { return n.admit(next) == nil })
	all := append([]signed.Message{saved.Offer, saved.Name(n.bob), saved.Seal(), saved.Certify(saved.RollCall(n.relays))}, grant.Votes...)
	if err := n.propose(saved, all...); !fault.Later.Has(err) || !strings.Contains(err.Error(), "over quota") {
		t.Fatalf("a handoff that brings its grant along: %v", err)
	}
}
