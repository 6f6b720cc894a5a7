package recordnode

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/role/account"
	"baton/internal/system/progress"
)

func TestARemovedDeputyHasNoEditLeftToShow(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d, dora, erin := n.handOff(keep, n.bob), n.User("dora", 0), n.User("erin", 0)
		depute := func(at int64, removed bool) {
			check(t, n.as(n.alice).Depute(t.Context(), statement.Deputation{Deputy: dora.ID(), Time: at, Removed: removed, Member: n.alice.Membership}))
			time.Sleep(time.Second) // for the node that is not in the quorum
		}
		for _, m := range []*recordtest.Member{n.alice, n.bob, dora} {
			n.joinEverywhere(m)
		}
		time.Sleep(time.Second)
		depute(1, false)
		check(t, n.propose(d, d.Appoint(dora)))
		// She asks all five nodes next, and only a quorum is sure to have her appointment.
		time.Sleep(time.Second)
		want := inEffect(n.read(d))
		var saved []func()
		d.As(dora, func() (none signed.Message) { // she saves the votes for later
			saved = append(saved, n.interrupted(d, d.Name(erin)), n.interrupted(d, d.Name(n.bob)), n.interrupted(d, d.Revoke(n.bob)),
				n.interrupted(d, d.Terms(statement.Terms{Expires: time.Hour})))
			return none
		})

		restore := n.snapshot(0)
		begun := n.undecided(n.removeDeputy(dora))
		if len(begun) != 3 || inEffect(n.read(d)) != want {
			t.Fatalf("the removal names %+v, and leaves %s", begun, inEffect(n.read(d)))
		}
		for _, edit := range begun {
			check(t, n.decide(d.ID, edit.Decisions[0]))
		}
		check(t, n.removeDeputy(dora))
		if r := n.read(d); r.Expires != 0 || r.Keep != keep.Keep || len(r.Recipients) != 1 || r.Recipients[0].Revoked {
			t.Errorf("the first decisions have changed\n%s to\n%s", want, inEffect(r))
		}
		want = inEffect(n.read(d))
		for i, arrive := range saved {
			if arrive(); inEffect(n.read(d)) != want {
				t.Errorf("her edit %d has changed\n%s to\n%s", i, want, inEffect(n.read(d)))
			}
		}

		n.stop(0)
		restore()
		n.start(0)
		depute(1, false) // an old word that comes again
		cancel := wire.VoteRequest{Delivery: d.ID, Proposals: []signed.Message{d.CancelAs(dora)}}
		for i := range n.nodes {
			if _, err := call(n, dora.Key, i, wire.RecordVote, cancel); !wire.Forbidden.Has(err) {
				t.Errorf("node %d, asked by her: %v", i, err)
			}
			if _, err := call(n, n.Nodes[4], i, wire.RecordVote, cancel); !wire.Forbidden.Has(err) {
				t.Errorf("node %d, asked by another node: %v", i, err)
			}
		}
		if state := n.read(d).State; state != record.InCustody {
			t.Errorf("the delivery is %s", state)
		}
	})
}

// withDeputy returns a delivery of alice's with a deputy, and a function that removes her as the command does.
func (n *testNet) withDeputy(t *testing.T) (_ *recordtest.Delivery, _ *recordtest.Member, remove func() error) {
	d, dora := n.handOff(keep, n.bob), n.User("dora", 0)
	n.joinEverywhere(n.alice)
	n.joinEverywhere(n.bob)
	n.joinEverywhere(dora)
	check(t, n.as(n.alice).Depute(t.Context(), statement.Deputation{Deputy: dora.ID(), Time: 1, Member: n.alice.Membership}))
	time.Sleep(time.Second)
	check(t, n.propose(d, d.Appoint(dora)))
	time.Sleep(time.Second)
	return d, dora, func() error { return n.removeDeputy(dora) }
}

func (n *testNet) alicesAccount() *account.Account {
	h := n.editor().Home
	h.Member = n.alice.Membership
	alice := account.New(h, transport.NewLine(0, 0), progress.New(func(warning string) { n.t.Log(warning) }))
	alice.Records = n.as(n.alice)
	return alice
}

func (n *testNet) removeDeputy(deputy *recordtest.Member) error {
	alice := n.alicesAccount()
	defer alice.Close()
	ctx, cancel := context.WithTimeout(n.t.Context(), time.Minute)
	defer cancel()
	_, _, err := alice.RemoveDeputy(ctx, deputy.ID().String())
	if ctx.Err() != nil {
		n.t.Fatal("it still waits: ", alice.Progress.Snapshot().Waiting)
	}
	return err
}

// undecided returns the edits for which a removal waits.
func (n *testNet) undecided(err error) []account.BegunEdit {
	n.t.Helper()
	undecided, is := errors.AsType[*account.UndecidedError](err)
	if !is {
		n.t.Fatal("the removal gives ", err)
	}
	return undecided.Edits
}

// decide makes a decision as its command does.
func (n *testNet) decide(id delivery.ID, d account.Decision) (err error) {
	alice := n.alicesAccount()
	defer alice.Close()
	ctx, cancel := context.WithTimeout(n.t.Context(), time.Minute)
	defer cancel()
	switch d.Edit {
	case record.Adding:
		_, err = alice.Add(ctx, id, d.Who)
	case record.Revoking:
		err = alice.Revoke(ctx, id, d.Who)
	case record.Expiring:
		err = alice.Editor().SetTerms(ctx, id, d.Expires, d.Keep)
	case record.Cancelling:
		err = alice.Editor().Cancel(ctx, id)
	}
	return err
}

func (n *testNet) nameAgain(deputy *recordtest.Member) error {
	alice := n.alicesAccount()
	defer alice.Close()
	_, err := alice.AddDeputy(n.t.Context(), deputy.ID().String())
	return err
}

func TestARemovalFailsWhileAnEditOfHersMayYetTakeEffect(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d, dora, remove := n.withDeputy(t)
		arrive := n.interrupted(d, d.As(dora, func() signed.Message { return d.Revoke(n.bob) }))
		n.stop(1)
		n.lieAbout(d)
		n.undecided(remove())
		n.start(1)
		check(t, n.decide(d.ID, n.undecided(remove())[0].Decisions[0]))
		check(t, remove())
		arrive()
		if bob, _ := must(n.as(n.alice).Read(t.Context(), d.ID))(t).Line(n.bob.ID()); bob.Revoked {
			t.Errorf("the decision has not outranked her edit: %+v", bob)
		}
	})
}

func TestALiarSlipsNoEditIntoARepeatedRemoval(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d, dora, remove := n.withDeputy(t)
		check(t, remove())
		n.stop(1) // so that the liar is in every quorum
		n.lieAbout(d, d.CancelAs(dora))
		check(t, remove())
		if shown := must(call(n, n.alice.Key, 2, wire.RecordView, wire.ReadRequest{Delivery: d.ID, Open: true}))(t); len(shown.Open) > 0 || n.own(2, d.ID).Cancelled {
			t.Error("a node has voted for her cancel")
		}
	})
}

// lieAbout is like [testNet.voteAgainst], for a node that also forgets all deputies, and shows edits as begun.
func (n *testNet) lieAbout(d *recordtest.Delivery, begun ...signed.Message) {
	n.impersonate(0, func(mux *http.ServeMux) {
		n.mountOpponent(mux, d, begun)
		transport.Handle(mux, wire.RecordDepute, func(context.Context, identity.ID, signed.Message) (wire.None, error) { return wire.None{}, nil })
		transport.Handle(mux, wire.RecordDeputations, func(context.Context, identity.ID, identity.ID) (codec.List[signed.Message], error) { return nil, nil })
		passOn(n, mux, wire.RecordList)
		passOn(n, mux, wire.RecordKey)
	})
}

// passOn answers a call as another node would to alice.
func passOn[Request, Reply any](n *testNet, mux *http.ServeMux, c wire.Call[Request, Reply]) {
	transport.Handle(mux, c, func(ctx context.Context, _ identity.ID, request Request) (Reply, error) {
		return transport.Do(ctx, n.transport(n.alice.Key), n.Net.Records[2], c, request)
	})
}

func TestAStoppedCancelStaysDeadWhenSheIsNamedAgain(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d, dora, remove := n.withDeputy(t)
		cancel := wire.VoteRequest{Delivery: d.ID, Proposals: []signed.Message{d.CancelAs(dora)}}
		must(call(n, dora.Key, 0, wire.RecordVote, cancel))(t)
		check(t, remove())
		time.Sleep(time.Second)
		check(t, n.nameAgain(dora))
		for i := range n.nodes {
			n.stop(i)
			n.start(i)
			time.Sleep(5 * time.Second)
		}
		for i := range n.nodes {
			if shown := must(call(n, n.alice.Key, i, wire.RecordView, wire.ReadRequest{Delivery: d.ID, Open: true}))(t); len(shown.Open) > 0 {
				t.Errorf("node %d shows her cancel", i)
			}
		}
		check(t, n.propose(d, d.Name(n.carol)))
		check(t, remove())
	})
}

func TestARepeatedReadOfABatchSeesHerRemoval(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d, dora, remove := n.withDeputy(t)
		batch := n.as(dora).Batch(t.Context(), []delivery.ID{d.ID})
		must(batch.Read(t.Context(), d.ID))(t)
		check(t, remove())
		time.Sleep(time.Second) // for the node that is not in the quorum
		if _, err := batch.Read(t.Context(), d.ID); !fault.NotFound.Has(err) {
			t.Errorf("the read goes by the old replies: %v", err)
		}
	})
}

func TestAFormerDeputyGetsNothingBesideHerSlice(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d, dora, remove := n.withDeputy(t)
		check(t, n.propose(d, d.Name(dora), d.Name(n.carol)))
		time.Sleep(time.Second) // for the node that is not in the quorum
		check(t, n.as(dora).Propose(t.Context(), d.ID, []signed.Message{d.As(dora, func() signed.Message { return d.Terms(statement.Terms{Keep: 2 * time.Hour}) })}, nil))
		check(t, remove())
		time.Sleep(time.Second)
		version := func() digest.Hash {
			return must(call(n, dora.Key, 0, wire.RecordList, wire.ListRequest{Versions: true}))(t).Versions[0]
		}
		before := version()
		n.interrupted(d, d.Name(n.User("erin", 0)))
		if shown := must(call(n, dora.Key, 0, wire.RecordView, wire.ReadRequest{Delivery: d.ID, Open: true}))(t); len(shown.Entries) == 0 || len(shown.Open) > 0 {
			t.Errorf("she is shown %d entries, and %d unfinished edits", len(shown.Entries), len(shown.Open))
		}
		n.writeTo(d, d.Entries(d.Complete(n.bob)), 0)
		if version() != before {
			t.Error("another's receipt changes her version")
		}
		n.writeTo(d, d.Entries(d.Collect(dora)), 0)
		if version() == before {
			t.Error("her own statement leaves her version as it was")
		}
	})
}
