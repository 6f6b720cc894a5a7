package recordnode

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/remote/quorum"
)

var keep = statement.Offer{Keep: time.Hour}

func wantClass(t *testing.T, what string, err error, class fault.Class) {
	t.Helper()
	if !class.Has(err) {
		t.Fatalf("%s: got %v (class %d), want class %d", what, err, fault.ClassOf(err), class)
	}
}

func wantError(t *testing.T, what string, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("%s: got %v, want %v", what, err, want)
	}
}

func second[T any](_ T, err error) error { return err }

func TestDeliveryFromOfferToProof(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		shortLease := func(timers *network.Timers) { noGossip(timers); timers.Heartbeat = time.Second }
		n, ctx := startNet(t, netOptions{timers: shortLease}), t.Context()
		d := n.handOff(statement.Offer{}, n.bob, n.carol)
		bob := n.as(n.bob)
		if id := must(bob.Resolve(ctx, d.Root.String()[:8]))(t).ID; id != d.ID || !slices.Equal(must(bob.List(ctx))(t), []delivery.ID{d.ID}) {
			t.Fatal("the recipient can't find the delivery")
		}
		check(t, bob.Write(ctx, d.ID, d.Collect(n.bob), d.Progress(n.bob, 1, 7)))
		if r := n.read(d); r.State != record.InCustody || r.Recipients[0].State != record.Receiving || r.Recipients[0].Step != 7 || r.Recipients[1].State != record.Waiting {
			t.Fatalf("got %s, %+v", r.State, r.Recipients)
		}
		n.complete(d, n.bob)
		n.kept(d, 0, 1, 2, 3, 4)
		n.complete(d, n.carol)
		for _, node := range n.Net.Records {
			if r := must(bob.ReadVia(ctx, node.Addr, d.ID))(t); r.State != record.Delivered {
				t.Fatalf("via %s: %s", node.Addr, r.State)
			}
		}
		n.kept(d, 0, 1, 2, 3, 4) // for the lease that bob's progress has taken
		time.Sleep(record.LeaseDuration(n.Net))
		n.awaitRelease(d, record.Delivered)
		wantError(t, "a sign of life", second(n.as(n.alice).Admit(ctx, d.Offer)), quorum.ErrReleased)
		wantError(t, "a late recipient", n.propose(d, d.Name(n.User("dave", 0))), quorum.ErrRefused)

		proof := n.read(d).Proof()
		n.stop(0, 1, 2, 3, 4)
		if r := must(record.VerifyProof(proof, n.Net))(t); r.State != record.Delivered || r.Seal.Root != d.Root || len(r.Recipients) != 2 {
			t.Fatalf("the proof says %s", r.State)
		}
	})
}

func TestStrangersLearnNothing(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n, ctx := startNet(t, netOptions{}), t.Context()
		d := n.handOff(keep, n.bob)
		carol := n.as(n.carol)
		check(t, carol.Join(ctx, n.carol.Membership))
		for _, id := range []delivery.ID{d.ID, {1}} {
			wantClass(t, "read", second(carol.Read(ctx, id)), fault.NotFound)
			wantClass(t, "read via", second(carol.ReadVia(ctx, n.Net.Records[0].Addr, id)), fault.NotFound)
			wantClass(t, "resolve", second(carol.Resolve(ctx, id.String())), fault.NotFound)
			wantClass(t, "attachment", second(carol.Attachment(ctx, id, n.read(d).Seal.LotRoots)), fault.NotFound)
		}
		wantClass(t, "completing", carol.Write(ctx, d.ID, d.Complete(n.carol)), fault.NotFound)
		wantClass(t, "cancelling", carol.Write(ctx, d.ID, d.Sign(n.carol.Key, statement.Cancel{Delivery: d.ID, Seq: 9})), fault.Integrity)
		wantClass(t, "a prefix that is no id", second(carol.Resolve(ctx, "../x")), fault.Usage)
		wantClass(t, "an unknown node", second(carol.ReadVia(ctx, "nowhere.invalid:1", d.ID)), fault.Usage)
		if err := second(call(n, n.carol.Key, 0, wire.MergeItems, wire.ItemsRequest{Keys: []digest.Hash{digest.Hash(d.ID)}})); !wire.Forbidden.Has(err) {
			t.Fatalf("a user merged from a record node: %v", err)
		}
	})
}

func TestKeysAreHandedOutAgainstASignature(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n, ctx := startNet(t, netOptions{timers: noGossip}), t.Context()
		d := n.handOff(keep, n.bob, n.carol)
		bob, carol, named := n.as(n.bob), n.as(n.carol), n.read(d).Recipients
		must(bob.Attachment(ctx, d.ID, named[0].ListingKey))(t)
		wantClass(t, "before signing", second(bob.Attachment(ctx, d.ID, named[0].PackageKey)), fault.NotFound)
		check(t, bob.Write(ctx, d.ID, d.Collect(n.bob)))
		if key := must(bob.Attachment(ctx, d.ID, named[0].PackageKey))(t); !bytes.HasPrefix(key, []byte("package key for bob")) {
			t.Fatalf("got %.30q", key)
		}
		wantClass(t, "another's key", second(bob.Attachment(ctx, d.ID, named[1].PackageKey)), fault.NotFound)

		// Node 4 does not hear of the revocation, and still keeps the key back.
		check(t, carol.Write(ctx, d.ID, d.Collect(n.carol)))
		revoke := wire.WriteRequest{Delivery: d.ID, Entries: d.Entries(d.Revoke(n.carol))}
		for i := range 4 {
			must(call(n, n.alice.Key, i, wire.RecordWrite, revoke))(t)
		}
		if _, err := call(n, n.carol.Key, 4, wire.RecordAttachment, wire.AttachmentRequest{Delivery: d.ID, Hash: named[1].PackageKey}); err == nil {
			t.Fatal("a revoked recipient got its key")
		}
	})
}

func TestAnInviteAdmitsOneIdentity(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n, ctx := startNet(t, netOptions{}), t.Context()
		alice := n.as(n.alice)
		check(t, alice.Join(ctx, n.alice.Membership))
		wantClass(t, "before joining", second(alice.User(ctx, n.bob.ID())), fault.NotFound)
		for range 2 {
			check(t, n.as(n.bob).Join(ctx, n.bob.Membership))
		}
		if must(alice.User(ctx, n.bob.ID()))(t).Card() != n.bob.Card() {
			t.Fatal("got another key")
		}
		twin := &recordtest.Member{Key: recordtest.Key("twin")}
		twin.Membership = n.bob.Token.Claim(twin.ID())
		wantError(t, "a second identity", n.as(twin).Join(ctx, twin.Membership), quorum.ErrRefused)
		wantError(t, "its offer", n.admit(n.offer(twin, 1, keep)), quorum.ErrRefused)

		wantClass(t, "a withdrawal by a user", alice.Withdraw(ctx, n.bob.Serial), fault.Integrity)
		operator := quorum.New(n.Net, n.Key, n.transport(n.Key))
		check(t, operator.Withdraw(ctx, n.bob.Serial))
		check(t, operator.Withdraw(ctx, n.relays[0].Serial))
		wantError(t, "an offer under a withdrawn invite", n.admit(n.offer(n.bob, 1, keep)), quorum.ErrRefused)
		wantClass(t, "its key", second(alice.User(ctx, n.bob.ID())), fault.NotFound)
		eventually(t, "the withdrawn relay is off the roster", func() bool { return n.listed(0) == len(n.relays)-1 })
	})
}

func TestCertificateNeedsEveryCopy(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{})
		d := n.offer(n.alice, 1<<20, keep)
		check(t, n.admit(d))
		check(t, n.propose(d, d.Name(n.bob), d.Seal()))
		offRoster := n.Relays(7)[1:]
		err := n.propose(d, d.Certify(d.RollCall(offRoster)))
		wantError(t, "a holder that is no relay", err, quorum.ErrShort)
		wantClass(t, "a holder that is no relay", err, fault.Later)
		if state := n.read(d).State; state != record.Uploading {
			t.Fatal(state)
		}
		check(t, n.propose(d, d.Certify(d.RollCall(n.relays))))
	})
}

// The largest delivery of the targets, with every statement that its recipients make.
func TestRecordOfEightTerabytes(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n, ctx := startNet(t, netOptions{}), t.Context()
		var recipients []*recordtest.Member
		for i := range 40 {
			recipients = append(recipients, n.User(fmt.Sprint("house ", i), 0))
		}
		d := n.offer(n.alice, 8e12, keep)
		check(t, n.admit(d))
		check(t, n.propose(d, d.Handoff(n.relays, recipients...)...))
		var group sync.WaitGroup
		for _, r := range recipients {
			group.Go(func() {
				err := n.as(r).Write(ctx, d.ID, d.Collect(r))
				for step := 1; step < statement.ProgressSteps; step++ {
					err = errors.Join(err, n.as(r).Write(ctx, d.ID, d.Progress(r, step, step)))
				}
				if err := errors.Join(err, n.as(r).Write(ctx, d.ID, d.Complete(r))); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
		for seq := 100; seq < 150; seq++ { // a recipient that won't stop
			check(t, n.as(recipients[0]).Write(ctx, d.ID, d.Progress(recipients[0], seq, 3)))
		}
		r := n.read(d)
		for _, recipient := range r.Recipients {
			if recipient.State != record.Complete || recipient.Statements != statement.ProgressSteps+1 {
				t.Fatalf("%s with %d statements", recipient.State, recipient.Statements)
			}
		}
		size := len(r.Proof()) + len(codec.Encode(d.Attachments))
		t.Logf("%d lots; proof %d bytes; with attachments %d", d.Geometry.Lots(), len(r.Proof()), size)
		brief := must(call(n, n.alice.Key, 0, wire.RecordView, wire.ReadRequest{Delivery: d.ID, Brief: true}))(t)
		if t.Logf("a brief view has %d bytes", len(codec.Encode(brief))); len(codec.Encode(brief)) > len(recipients)*3000 { // a naming, three statements and three timestamps
			t.Error("that is too much")
		}
		if size > 5e6 {
			t.Fatalf("the record takes %d bytes", size)
		}
	})
}

func TestMissingStoreSignsNothing(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d := n.handOff(keep, n.bob)
		request := wire.WriteRequest{Delivery: d.ID, Entries: d.Entries(d.Complete(n.bob))}
		eventually(t, "node 0 has the delivery", func() bool { r := n.own(0, d.ID); return r != nil && r.Certificate != nil })
		store := n.nodes[0].dir.StoreDir
		check(t, os.Rename(store, store+".away"))
		if _, err := call(n, n.bob.Key, 0, wire.RecordWrite, request); !wire.Unavailable.Has(err) {
			t.Fatalf("with no store: %v", err)
		}
		check(t, os.Rename(store+".away", store))
		must(call(n, n.bob.Key, 0, wire.RecordWrite, request))(t)
	})
}
