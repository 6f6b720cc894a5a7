package recordnode

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"golang.org/x/time/rate"
	"pgregory.net/rapid"

	"baton/internal/connect/transport"
	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/role/registry"
	"baton/internal/storage/nodedir"
)

// A stage has the keys and ports on which story after story is played. Its nodes are real, but
// none of their loops runs, so they merge only when a story says so.
type stage struct {
	*recordtest.World
	guild   *identity.Key
	inviter network.Inviter
	dirs    []*nodedir.Node // of the five nodes, and of one that only looks on
	clients []*transport.Client
	serving [5]atomic.Pointer[node]
	spoiled atomic.Pointer[digest.Hash] // an item that the nodes show damaged
}

func newStage(t testing.TB) *stage {
	s := &stage{World: recordtest.NewWorld(5), guild: recordtest.Key("guild")}
	for i, key := range s.Nodes {
		s.Net.Records[i].Addr = serve(t, key, s.mergeCalls(&s.serving[i]))
	}
	s.inviter = network.Inviter{Key: s.guild.ID(), Serial: network.Serial{9}, Name: "guild", Roles: []network.Role{network.Relay, network.User}, Count: 20}
	draft := s.Net.Draft()
	draft.Inviters = []network.Inviter{s.inviter}
	check(t, s.Net.Follow(s.EpochCertificate(draft)))
	s.Net = s.Net.Newest()
	for _, key := range append(s.Nodes[:5:5], recordtest.Key("onlooker")) {
		dir := &nodedir.Node{Role: nodedir.Record, Dir: t.TempDir(), Key: key, Network: s.Net}
		client := transport.NewClient(key, &transport.Line{})
		t.Cleanup(client.Close)
		s.dirs, s.clients = append(s.dirs, dir), append(s.clients, client)
	}
	return s
}

func (s *stage) mergeCalls(at *atomic.Pointer[node]) *http.ServeMux {
	mux := http.NewServeMux()
	transport.Handle(mux, wire.MergeSums, passTo(at, (*node).serveSums))
	transport.Handle(mux, wire.MergeIndex, passTo(at, (*node).serveIndex))
	transport.Handle(mux, wire.MergePrints, passTo(at, (*node).servePrints))
	transport.Handle(mux, wire.MergeAttachments, passTo(at, (*node).serveAttachments))
	transport.Handle(mux, wire.MergeItems, func(ctx context.Context, from identity.ID, request wire.ItemsRequest) (wire.ItemsReply, error) {
		reply, err := at.Load().serveItems(ctx, from, request)
		for i, item := range reply.Items {
			if key := s.spoiled.Load(); key != nil && *key == request.Keys[i] && item.InviteState != nil {
				item.InviteState[len(item.InviteState)-1] ^= 1
			} else if key != nil && *key == request.Keys[i] && item.Deputation != nil {
				item.Deputation.Signature[0] ^= 1
			} else if key != nil && *key == request.Keys[i] {
				item.Entries[len(item.Entries)-1].Statement.Signature[0] ^= 1
			}
		}
		return reply, err
	})
	return mux
}

func passTo[Request, Reply any](at *atomic.Pointer[node], method func(*node, context.Context, identity.ID, Request) (Reply, error)) handler[Request, Reply] {
	return func(ctx context.Context, from identity.ID, request Request) (Reply, error) {
		return method(at.Load(), ctx, from, request)
	}
}

// A tester is a story's or a benchmark's.
type tester interface {
	rapid.TB
	Cleanup(func())
}

func need(t tester, what string, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%s: %.300s", what, err.Error())
	}
}

// start returns a node with an empty store, which has caught up and lasts as long as the story.
func (s *stage) start(t tester, i int) *node {
	ctx, stop := context.WithCancel(context.Background())
	dir := s.dirs[i]
	n := &node{
		net: s.Net, key: dir.Key, log: quiet, client: s.clients[i], dir: dir,
		unreadable: rate.NewLimiter(0, 0), fetching: fetching{keys: map[digest.Hash]bool{}},
	}
	folder, err := os.MkdirTemp(dir.Dir, "")
	need(t, "make a folder", err)
	n.store, err = openStore(filepath.Join(folder, StoreFile), s.Net, n.key.ID(), present)
	need(t, "open a store", err)
	n.store.db.NoSync = true
	n.registry = registry.New(registry.Config{Node: dir, Client: n.client, Log: quiet, Members: n})
	n.relays = &recentRelays{clock: n.store.clock, net: n.net, roster: n.registry.Roster}
	n.live, err = newLiveTable(n.store)
	need(t, "load a store", err)
	n.store.committed = func(changes []change) {
		for _, c := range changes {
			n.live.apply(c, nil)
		}
	}
	close(n.beginTenure(ctx).ready)
	ended := make(chan error)
	go func() { ended <- n.store.run(ctx) }()
	t.Cleanup(func() {
		stop()
		if err := <-ended; err != nil {
			t.Errorf("a store has ended: %v", err)
		}
		_, _ = n.store.close(), os.RemoveAll(folder)
	})
	need(t, "take over", n.store.update(ctx, func(x *txn) error { x.setTaken(s.Net.Epoch); return nil }))
	return n
}

// within makes a call with no connection, and reports whether it fits the wire and succeeds.
func within[Request, Reply any](c wire.Call[Request, Reply], serve handler[Request, Reply], from identity.ID, request Request) (reply Reply, ok bool) {
	if int64(len(codec.Encode(request))) > c.MaxRequestBytes {
		return reply, false
	}
	reply, err := serve(context.Background(), from, request)
	return reply, err == nil
}
