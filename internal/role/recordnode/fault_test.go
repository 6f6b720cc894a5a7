package recordnode

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"slices"
	"testing"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/recordtest"
)

func TestOneNodeDownOrFrozen(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*testNet){"down": func(n *testNet) { n.stop(0) }, "frozen": func(n *testNet) { n.freeze(0) }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inFakeTime(t, func(t *testing.T) {
				n, ctx := startNet(t, netOptions{timers: noGossip}), t.Context()
				fail(n)
				check(t, n.as(n.bob).Join(ctx, n.bob.Membership))
				d := n.handOff(statement.Offer{}, n.bob)
				check(t, n.as(n.bob).Write(ctx, d.ID, d.Collect(n.bob)))
				must(n.as(n.bob).Attachment(ctx, d.ID, n.read(d).Recipients[0].PackageKey))(t)
				n.complete(d, n.bob)
				n.awaitRelease(d, record.Delivered)
			})
		})
	}
}

func TestTooFewNodesGiveNoAnswer(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n, ctx := startNet(t, netOptions{}), t.Context()
		d := n.handOff(keep, n.bob)
		n.stop(0, 1)
		wantClass(t, "a read", second(n.as(n.bob).Read(ctx, d.ID)), fault.Later)
		wantClass(t, "a read of nothing", second(n.as(n.bob).Read(ctx, delivery.ID{1})), fault.Later)
		wantClass(t, "a read via one node", second(n.as(n.bob).ReadVia(ctx, n.Net.Records[2].Addr, d.ID)), fault.Later)
		wantClass(t, "a write", n.as(n.bob).Write(ctx, d.ID, d.Complete(n.bob)), fault.Later)
	})
}

func TestNodeReturnsOnAnOldOrEmptyDisk(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n, ctx := startNet(t, netOptions{timers: noGossip}), t.Context()
		d := n.handOff(keep, n.bob)
		restore := n.snapshot(0)
		n.complete(d, n.bob)
		check(t, n.as(n.carol).Join(ctx, n.carol.Membership))
		later := n.handOff(keep, n.carol)
		for name, damage := range map[string]func(){"own": func() {}, "old": restore, "empty": func() { check(t, os.Remove(n.file(0))) }} {
			n.stop(0)
			damage()
			n.start(0)
			if state := n.own(0, d.ID).State; state != record.Delivered {
				t.Fatalf("on its %s disk the node has %s", name, state)
			}
			for _, data := range later.Attachments {
				got := must(call(n, n.alice.Key, 0, wire.RecordAttachment, wire.AttachmentRequest{Delivery: later.ID, Hash: statement.AttachmentHash(data)}))(t)
				if !bytes.Equal(got.Data, data) {
					t.Fatalf("on its %s disk the node lacks an attachment", name)
				}
			}
			if must(call(n, n.carol.Key, 0, wire.RecordKey, wire.KeyRequest{Member: n.carol.ID()}))(t).Public == nil {
				t.Fatalf("on its %s disk the node lacks a member", name)
			}
		}
	})
}

func TestWholeNetworkRestartsWithTheStaleNodeFirst(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d := n.handOff(keep, n.bob)
		restore := n.snapshot(0)
		n.stop(4)
		n.complete(d, n.bob)
		n.stop(0, 1, 2, 3)
		restore()
		for _, i := range []int{0, 4, 1} { // the two that lack the completion come first
			n.launch(i)
			eventually(t, "the node listens", func() bool { return n.listed(i) >= 0 })
			if _, err := call(n, n.bob.Key, 0, wire.RecordView, wire.ReadRequest{Delivery: d.ID}); !wire.Unavailable.Has(err) {
				t.Fatalf("the stale node answered too early: %v", err)
			}
		}
		n.start(2)
		for _, i := range []int{0, 4, 1} {
			eventually(t, "the node has caught up", n.nodes[i].isReady)
			if state := n.own(i, d.ID).State; state != record.Delivered {
				t.Fatalf("node %d has %s", i, state)
			}
		}
	})
}

// writeTo stores entries on some nodes only, as a client does that dies halfway.
func (n *testNet) writeTo(d *recordtest.Delivery, entries []record.Entry, nodes ...int) {
	n.t.Helper()
	for _, i := range nodes {
		must(call(n, d.Sender.Key, i, wire.RecordWrite, wire.WriteRequest{Delivery: d.ID, Entries: entries}))(n.t)
	}
}

// plant puts a handed-off delivery to bob on some nodes, and on no others.
func (n *testNet) plant(terms statement.Offer, nodes ...int) *recordtest.Delivery {
	n.t.Helper()
	d := n.offer(n.alice, 1, terms)
	n.writeTo(d, d.Entries(d.Offer, d.Name(n.bob), d.Seal(), d.Certify(d.RollCall(n.relays))), nodes...)
	return d
}

func TestWhatOneReadSawEveryLaterReadSees(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		n.stop(4)
		bob, ctx := n.as(n.bob), t.Context()
		for how, read := range map[string]func(delivery.ID) (*record.Record, error){
			"proof": func(id delivery.ID) (*record.Record, error) {
				return record.VerifyProof(must(bob.Prove(ctx, id))(t).Proof(), n.Net)
			},
			"read":    func(id delivery.ID) (*record.Record, error) { return bob.Read(ctx, id) },
			"resolve": func(id delivery.ID) (*record.Record, error) { return bob.Resolve(ctx, id.String()) },
			"batch":   func(id delivery.ID) (*record.Record, error) { return bob.Batch(ctx, []delivery.ID{id}).Read(ctx, id) },
		} {
			d := n.plant(keep, 0, 1, 2, 3)
			n.writeTo(d, d.Entries(d.Complete(n.bob)), 0)
			if r := must(read(d.ID))(t); r.State != record.Delivered {
				t.Fatal(how, r.State)
			}
			for i := range 4 {
				if state := n.own(i, d.ID).State; state != record.Delivered {
					t.Fatalf("node %d has %s after the %s", i, state, how)
				}
			}
		}
	})
}

func TestClientsTeachANodeThatMissedTheDelivery(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n, ctx := startNet(t, netOptions{timers: noGossip}), t.Context()
		read, written, voted := n.plant(keep, 0, 1, 2, 3), n.plant(keep, 0, 1, 2, 3), n.plant(keep, 0, 1, 2, 3)
		n.stop(0) // so that every quorum needs node 4
		must(record.VerifyProof(must(n.as(n.bob).Prove(ctx, read.ID))(t).Proof(), n.Net))(t)
		n.complete(written, n.bob)
		check(t, n.propose(voted, voted.Name(n.carol)))
	})
}

func TestANodeThatCannotBeTaughtDeniesNothing(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d := n.plant(keep, 0, 1, 2, 3)
		store := n.nodes[4].dir.StoreDir
		check(t, os.Rename(store, store+".away"))
		n.impersonate(0, func(mux *http.ServeMux) {
			mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { transport.Refuse(w, errNotYours) })
		})
		wantClass(t, "a vote", n.propose(d, d.Name(n.carol)), fault.Later)
		check(t, os.Rename(store+".away", store))
		check(t, n.propose(d, d.Name(n.carol)))
	})
}

func TestGossipSpreadsEverything(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: quickGossip})
		var planted []*recordtest.Delivery
		for i := range wire.MaxFetched + 10 {
			planted = append(planted, n.plant(keep, i%2))
		}
		for _, d := range planted {
			eventually(t, "the last node has the delivery", func() bool { return n.own(4, d.ID) != nil })
		}
		eventually(t, "two nodes have nothing to tell each other", func() bool {
			sums := func(i int) []wire.BucketGroup {
				return must(call(n, n.Nodes[0], i, wire.MergeSums, wire.SumsRequest{}))(t).Groups
			}
			return slices.Equal(sums(0), sums(4))
		})
	})
}

func TestALiarCostsOnlyItsOwnSay(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n, ctx := startNet(t, netOptions{timers: noGossip}), t.Context()
		d := n.handOff(keep, n.bob, n.carol)
		old := n.read(d)
		oldEntries := must(call(n, n.alice.Key, 1, wire.RecordView, wire.ReadRequest{Delivery: d.ID}))(t).Entries
		oldAnswer := must(call(n, n.bob.Key, 1, wire.RecordRead, wire.ReadRequest{Delivery: d.ID}))(t)
		oldSlice := must(call(n, n.bob.Key, 1, wire.RecordView, wire.ReadRequest{Delivery: d.ID}))(t).Entries
		n.complete(d, n.bob)
		forged := d.Complete(n.carol)
		forged.Signature[0] ^= 1
		cancel := d.Cancel()
		cancel.Signature[0] ^= 1

		stories := make(chan []record.Entry, 1)
		n.impersonate(0, func(mux *http.ServeMux) {
			transport.Handle(mux, wire.RecordView, func(_ context.Context, from identity.ID, r wire.ReadRequest) (wire.ViewReply, error) {
				entries := <-stories
				stories <- entries
				view := record.View{Delivery: d.ID, Nonce: r.Nonce, Digest: record.Digest(entries)}
				if from == n.bob.ID() && len(entries) > 0 {
					view.Slice, view.Delivered, view.Checked = from, true, true
				}
				return wire.ViewReply{View: n.Sign(n.Nodes[0], view), Entries: entries}, nil
			})
			transport.Handle(mux, wire.RecordRead, func(context.Context, identity.ID, wire.ReadRequest) (record.Answer, error) { return oldAnswer, nil })
			transport.Handle(mux, wire.RecordList, func(context.Context, identity.ID, wire.ListRequest) (wire.ListReply, error) {
				return wire.ListReply{Deliveries: []delivery.ID{{1}, {1}, {2}}}, nil
			})
			transport.Handle(mux, wire.RecordAttachment, func(context.Context, identity.ID, wire.AttachmentRequest) (wire.Attachment, error) {
				return wire.Attachment{Data: []byte("not it")}, nil
			})
			transport.Handle(mux, wire.RecordReleases, func(context.Context, identity.ID, wire.ReleasesRequest) (wire.ReleasesReply, error) {
				vote := n.Sign(n.Nodes[0], statement.ReleaseVote{Delivery: d.ID, Reason: statement.Expired})
				return wire.ReleasesReply{Released: []wire.Ended{{Delivery: d.ID, Release: []signed.Message{vote, vote, vote, vote}}}}, nil
			})
		})
		for name, story := range map[string][]record.Entry{
			"nothing": nil, "stale": oldEntries, "a stale slice": oldSlice,
			"forged": append(d.Entries(forged), oldEntries...), "a forged slice": append(d.Entries(cancel), oldSlice...),
		} {
			stories <- story
			for range 5 {
				for sees, reader := range map[int]*recordtest.Member{1: n.bob, 2: n.alice} {
					proved := must(record.VerifyProof(must(n.as(reader).Prove(ctx, d.ID))(t).Proof(), n.Net))(t)
					for _, r := range []*record.Record{proved, must(n.as(reader).Read(ctx, d.ID))(t), must(n.as(reader).Resolve(ctx, d.ID.String()))(t)} {
						if len(r.Recipients) != sees || r.State != record.InCustody || r.Recipients[0].State != record.Complete || sees > 1 && r.Recipients[1].State != record.Waiting {
							t.Fatalf("told %s, %s believes %s and %+v", name, reader.Name, r.State, r.Recipients)
						}
					}
				}
			}
			<-stories
		}
		stories <- nil
		wantClass(t, "a replayed answer", second(n.as(n.bob).ReadVia(ctx, n.Net.Records[0].Addr, d.ID)), fault.Integrity)
		if ids := must(n.as(n.bob).List(ctx))(t); !slices.Equal(ids, []delivery.ID{d.ID}) || n.released(d) {
			t.Fatalf("listed %v, or released", ids)
		}
		must(n.as(n.bob).Attachment(ctx, d.ID, old.Seal.LotRoots))(t)
	})
}
