package recordnode

import (
	"context"
	"net/http"
	"os"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/home"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/remote/quorum"
	"baton/internal/role/account"
	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

// withPast gives every node the same finished deliveries. Bob is named in the first 20.
func (n *testNet) withPast(deliveries int) *past {
	p := &past{World: n.World, users: []*recordtest.Member{n.alice}, light: n.bob, heavy: n.carol}
	for i := range n.nodes {
		p.files = append(p.files, n.file(i))
	}
	n.stop(0, 1, 2, 3, 4)
	p.write(n.t, deliveries)
	return p
}

func TestAnEmptyNodeGetsFinishedDeliveriesWhole(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n, ctx := startNet(t, netOptions{timers: noGossip}), t.Context()
		p := n.withPast(300)
		check(t, os.Remove(n.file(0)))
		n.start(0, 1, 2, 3, 4)
		list := func(i int, request wire.ListRequest) wire.ListReply {
			return must(call(n, n.bob.Key, i, wire.RecordList, request))(t)
		}
		n.stop(4) // so that every quorum needs the node
		before := must(n.as(n.bob).Catalog(ctx))(t)
		if len(before.IDs) != 20 || len(before.Versions) != 20 {
			t.Fatalf("bob has %d deliveries, and a quorum's version of %d", len(before.IDs), len(before.Versions))
		}
		for i := range 300 {
			d := p.offer(i)
			r := n.own(0, d.ID)
			if r == nil || r.State != record.Delivered || r.Release == nil || r.HandedOff.IsZero() {
				t.Fatalf("of delivery %d the node has %+v", i, r)
			}
			if i < 20 {
				must(call(n, n.alice.Key, 0, wire.RecordAttachment, wire.AttachmentRequest{Delivery: d.ID, Hash: r.Seal.LotRoots}))(t)
			}
		}
		d := p.offer(0)
		for _, prefix := range []string{d.ID.String()[:9], d.Root.String()[:9], d.Root.String()} {
			if found := list(0, wire.ListRequest{Prefix: prefix}).Deliveries; !slices.Equal(found, []delivery.ID{d.ID}) {
				t.Errorf("%s finds %v", prefix, found)
			}
		}
		if found := list(0, wire.ListRequest{Prefix: d.Root.String()[:40] + d.ID.String()[:20]}).Deliveries; len(found) > 0 {
			t.Errorf("a root that only starts alike finds %v", found)
		}

		check(t, n.as(n.bob).Write(ctx, d.ID, d.Progress(n.bob, 1, 1)))
		n.stop(0)
		n.start(4, 0)
		n.stop(4)
		if after := must(n.as(n.bob).Catalog(ctx))(t).Versions[d.ID]; after == before.Versions[d.ID] || after == (digest.Hash{}) || n.own(0, d.ID).Recipients[0].Statements != 3 {
			t.Error("a statement after the release is lost, or is no news in a listing")
		}
		must(record.VerifyProof(must(n.as(n.bob).Prove(ctx, d.ID))(t).Proof(), n.Net))(t)
	})
}

// A set's digest is the same with a spoiled signature, so only the fingerprints tell.
func TestOnePeersWordSparesNoSignature(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		p := n.withPast(100)
		n.start(1, 2, 3, 4)
		var keys []digest.Hash
		for i := range 100 {
			keys = append(keys, digest.Hash(p.offer(i).ID))
		}
		spoiled := must(call(n, n.Nodes[0], 1, wire.MergeItems, wire.ItemsRequest{Keys: keys}))(t)
		var prints wire.PrintsReply
		for _, item := range spoiled.Items {
			item.Entries[1].Votes[0].Signature[0] ^= 1
			prints.Prints = append(prints.Prints, fingerprint(codec.Encode(item.Entries)))
		}
		var asked atomic.Int32
		n.impersonate(1, func(mux *http.ServeMux) {
			transport.Handle(mux, wire.MergeSums, func(context.Context, identity.ID, wire.SumsRequest) (wire.SumsReply, error) {
				return wire.SumsReply{Open: keys}, nil
			})
			transport.Handle(mux, wire.MergeItems, func(context.Context, identity.ID, wire.ItemsRequest) (wire.ItemsReply, error) {
				asked.Add(1)
				return spoiled, nil
			})
			transport.Handle(mux, wire.MergePrints, func(context.Context, identity.ID, wire.ItemsRequest) (wire.PrintsReply, error) { return prints, nil })
		})
		// The liar is first to be heard, and the others give their fingerprints and nothing else.
		honest := must(call(n, n.Nodes[0], 2, wire.MergePrints, wire.ItemsRequest{Keys: keys}))(t)
		for i := 2; i < 5; i++ {
			n.impersonate(i, func(mux *http.ServeMux) {
				transport.Handle(mux, wire.MergePrints, func(context.Context, identity.ID, wire.ItemsRequest) (wire.PrintsReply, error) { return honest, nil })
			})
		}
		check(t, os.Remove(n.file(0)))
		n.launch(0)
		eventually(t, "the node has dealt with the liar's reply", func() bool { return asked.Load() > 1 })
		if index := must(call(n, n.Nodes[2], 0, wire.MergeItems, wire.ItemsRequest{Keys: keys}))(t); slices.ContainsFunc(index.Items, func(i *wire.Item) bool { return i != nil }) {
			t.Error("the node stores a spoiled vote")
		}
		if n.nodes[0].isReady() {
			t.Error("the node answers")
		}
	})
}

func TestALongListCrossesTheLinkOnlyWhereItHasChanged(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n, ctx := startNet(t, netOptions{timers: noGossip}), t.Context()
		p := n.withPast(600)
		n.start(0, 1, 2, 3)
		line := &transport.Line{}
		client := transport.NewClient(n.alice.Key, line)
		defer client.Close()
		alice := quorum.New(n.Net, n.alice.Key, client)
		last := must(alice.Catalog(ctx))(t)
		changed := p.offer(0)
		check(t, n.as(n.bob).Write(ctx, changed.ID, changed.Progress(n.bob, 1, 1)))
		last.IDs[0][31]++ // one that the nodes don't have, in the place of one that they have

		before := line.Received()
		since := must(alice.CatalogSince(ctx, quorum.ParseCatalog(last.Bytes())))(t)
		brief := line.Received() - before
		whole := must(alice.Catalog(ctx))(t)
		if !reflect.DeepEqual(since, whole) || len(whole.Versions) != 600 || whole.Versions[changed.ID] == last.Versions[changed.ID] {
			t.Errorf("the lists of %d and %d deliveries differ, or miss the news", len(since.IDs), len(whole.IDs))
		}
		if all := line.Received() - before - brief; brief > all/8 {
			t.Errorf("it took %d bytes, and the whole list %d", brief, all)
		}
	})
}

func TestAListingWhoseTimeIsUpAsksNoMore(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n, ctx := startNet(t, netOptions{timers: noGossip}), t.Context()
		n.withPast(200)
		n.start(0, 1, 2, 3)
		alice := account.New(&home.Home{Dir: t.TempDir(), Key: n.alice.Key, Network: n.Net}, &transport.Line{}, progress.New(nil))
		defer alice.Close()
		catalog := must(alice.Catalog(ctx))(t)
		over, end := context.WithCancel(ctx)
		end()
		n.costs("a listing that is over, and a whole one", map[string]int{"list": 1, "views": 1}, func() {
			wantClass(t, "the first", second(alice.Statuses(over, catalog)), fault.Later)
			if all := must(alice.Sent(ctx))(t); len(all) != 200 {
				t.Errorf("the second has %d deliveries", len(all))
			}
		})
	})
}

func TestALongListingGoesOnWhileItsRecordsCome(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n, tracker := startNet(t, netOptions{timers: noGossip}), progress.New(nil)
		n.withPast(wire.MaxViews + 1)
		n.start(0, 1, 2, 3)
		alice := account.New(&home.Home{Dir: t.TempDir(), Key: n.alice.Key, Network: n.Net}, &transport.Line{}, tracker)
		defer alice.Close()
		must(alice.Sent(t.Context()))(t)
		ctx, cancel := tracker.Deadline(t.Context(), 0, time.Hour)
		defer cancel()
		if wait.Sleep(ctx, 100*time.Millisecond) != nil {
			t.Error("no record has given the query more time")
		}
	})
}

func TestAReleaseKeepsEveryEntry(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d := n.handOff(statement.Offer{}, n.bob)
		n.complete(d, n.bob)
		n.awaitRelease(d, record.Delivered)
		n.stop(0, 1, 2, 3, 4)
		n.start(0, 1, 2, 3, 4)
		if r := must(record.VerifyProof(must(n.as(n.alice).Prove(t.Context(), d.ID))(t).Proof(), n.Net))(t); r.Release == nil || r.State != record.Delivered {
			t.Errorf("after a start the record is %+v", r)
		}
	})
}
