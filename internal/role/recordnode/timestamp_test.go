package recordnode

import (
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/home"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/role/sender"
	"baton/internal/system/progress"
)

func TestTimesOutlastEveryDiskAndALiar(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d := n.handOff(keep, n.bob)
		n.stop(4)
		began := time.Now()
		n.writeTo(d, d.Entries(d.Complete(n.bob)), 0) // and bob dies, so the proof must get the other timestamps
		prove := func() time.Time {
			return must(record.VerifyProof(n.read(d).Proof(), n.Net))(t).Recipients[0].Time
		}
		first := prove()
		if first.Before(began) || first.After(time.Now().Add(time.Second)) {
			t.Fatalf("a receipt of %s is dated %s", began, first)
		}
		eventually(t, "a new stamp would differ", func() bool { return time.Now().After(first) })
		n.start(4)
		for i := range n.nodes {
			n.stop(i)
			check(t, os.Remove(n.file(i)))
			n.start(i)
			if at := prove(); !at.Equal(first) {
				t.Fatalf("after node %d lost its disk the time went from %s to %s", i, first, at)
			}
		}
		check(t, n.as(n.bob).Write(t.Context(), d.ID, d.Timestamp(3, d.Complete(n.bob), began.AddDate(-1, 0, 0))))
		if at := prove(); at.Before(began) || at.After(first) {
			t.Fatalf("a liar moved a receipt of %s from %s to %s", began, first, at)
		}
	})
}

func TestAReceiptOfFormat1KeepsItsTime(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: quickGossip})
		d := n.plant(statement.Offer{Format: statement.Format1}, 0, 1, 2, 3, 4)
		for _, claim := range []int64{2e12, 1e12, 3e12} {
			n.writeTo(d, d.Entries(d.Sign(n.bob.Key, statement.Complete{Delivery: d.ID, Root: d.Root, Time: claim})), 0, 1, 2, 3, 4)
			if at := n.read(d).Recipients[0].Time; at.UnixMilli() != 2e12 {
				t.Fatalf("the receipt is now of %s", at)
			}
		}
	})
}

func TestTermsOfFormat1(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n, ctx := startNet(t, netOptions{}), t.Context()
		editor := sender.Editor{Home: &home.Home{Dir: t.TempDir(), Key: n.alice.Key, Network: n.Net}, Client: n.transport(n.alice.Key), Records: n.as(n.alice), Progress: progress.New(nil)}
		for range 10 {
			d := n.plant(statement.Offer{Format: statement.Format1, Expires: time.Hour}, 0, 1, 2, 3, 4)
			var group sync.WaitGroup
			for _, terms := range [][2]*time.Duration{{new(time.Duration(0)), nil}, {nil, new(time.Hour)}} {
				group.Go(func() {
					if err := editor.SetTerms(ctx, d.ID, terms[0], terms[1]); err != nil {
						t.Error(err)
					}
				})
			}
			group.Wait()
			if r := n.read(d); r.Expires != 0 || r.Keep != time.Hour {
				t.Fatalf("of two edits at once one is lost: expires %s, keep %s", r.Expires, r.Keep)
			}
		}

		d := n.offer(n.alice, 1, statement.Offer{Format: statement.Format1})
		ahead := statement.Certificate{Delivery: d.ID, Seq: 3, Root: d.Root, Time: time.Now().Add(14 * time.Hour).UnixMilli()}
		n.writeTo(d, d.Entries(d.Offer, d.Name(n.bob), d.Seal(), d.Sign(n.alice.Key, ahead)), 0, 1, 2, 3, 4)
		eventually(t, "the handoff is older than the new term", func() bool { return must(n.as(n.alice).Held(ctx, d.ID))(t) > 2*time.Second })
		asked := time.Now()
		check(t, editor.SetTerms(ctx, d.ID, new(2*time.Second), nil))
		if n.awaitRelease(d, record.Expired); time.Since(asked) < 2*time.Second {
			t.Fatalf("a term of 2 s ended after %s", time.Since(asked))
		}
	})
}

func TestAsManyRecipientsAsADeliveryMayHave(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{})
		var recipients []*recordtest.Member
		for i := range statement.MaxRecipients {
			recipients = append(recipients, n.User(fmt.Sprint("house ", i), 0))
		}
		d := n.offer(n.alice, 1<<20, keep)
		check(t, n.admit(d))
		statements, began := d.Handoff(n.relays, recipients...), time.Now()
		check(t, n.propose(d, statements...))
		t.Logf("the handoff took %s", time.Since(began))
		r := n.read(d)
		brief := must(call(n, n.alice.Key, 0, wire.RecordView, wire.ReadRequest{Delivery: d.ID, Brief: true}))(t)
		if t.Logf("proof %d bytes, brief view %d", len(r.Proof()), len(codec.Encode(brief))); len(r.Recipients) != len(recipients) {
			t.Fatalf("%d recipients are named", len(r.Recipients))
		}
		if err := n.propose(d, d.Name(n.bob)); err == nil {
			t.Fatal("one more is named")
		}
	})
}
