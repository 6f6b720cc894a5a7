package keeper_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/memnet"
	"baton/internal/remote/announce"
	"baton/internal/remote/lookup"
	"baton/internal/role/keeper"
	"baton/internal/storage/nodedir"
)

// A testNet is real keepers and announcers, beside holders that only
// claim lots. Its roster changes only when a test says so.
type testNet struct {
	t       *testing.T
	net     *network.Network
	records []*identity.Key
	sender  *identity.Key
	nodes   map[identity.ID]*node
	roster  atomic.Pointer[roster.Roster]
	fresh   atomic.Bool
}

func (n *testNet) Roster() *roster.Roster { return n.roster.Load() }
func (n *testNet) Fresh() bool            { return n.fresh.Load() }

func (n *testNet) Knows(_ context.Context, id identity.ID) bool {
	_, ok := n.Roster().Get(id)
	return ok
}

type node struct {
	roster.Relay
	key       *identity.Key
	keeper    *keeper.Keeper
	announcer *announce.Announcer
	stop      func()
	// instead, if set, serves the keeper's calls.
	instead atomic.Pointer[http.HandlerFunc]

	mu       sync.Mutex
	held     map[delivery.ID]holding
	releases map[delivery.ID]statement.Release
}

type holding struct {
	grant  statement.Grant
	record custody.Record
}

// inFakeTime runs test beside others, on a network for which no time passes while the machine stalls.
func inFakeTime(t *testing.T, relays int, test func(*testing.T, *testNet)) {
	t.Parallel()
	memnet.InFakeTime(t, func(t *testing.T) {
		test(t, startNet(t, relays, 60, func() string { return memnet.NewHost().Addr(0) }))
	})
}

// newTestNet is on loopback, where another test may take the port of a node that is stopped.
func newTestNet(t *testing.T, relays, timeScale int) *testNet {
	return startNet(t, relays, timeScale, func() string { return "127.0.0.1:0" })
}

func startNet(t *testing.T, relays, timeScale int, newAddr func() string) *testNet {
	n := &testNet{t: t, sender: identity.NewKey(), nodes: map[identity.ID]*node{}}
	n.net = &network.Network{ID: identity.NewKey().ID(), Timers: network.DefaultTimers(timeScale)}
	n.net.Timers.Audit = 1000 * time.Hour // the holders have no data to prove
	n.records = []*identity.Key{identity.NewKey()}
	n.net.Records = []network.Peer{{ID: n.records[0].ID()}}
	n.roster.Store(roster.New(nil))
	var listed []roster.Relay
	for i := range relays {
		r := &node{key: identity.NewKey(), held: map[delivery.ID]holding{}, releases: map[delivery.ID]statement.Release{}}
		r.Relay = roster.Relay{ID: r.key.ID(), Volunteer: fmt.Sprint(i), Addr: newAddr()}
		rand.Read(r.Serial[:])
		n.start(r)
		n.nodes[r.ID], listed = r, append(listed, r.Relay)
	}
	n.roster.Store(roster.New(listed))
	return n
}

// start runs r under a new boot, with an empty keeper.
func (n *testNet) start(r *node) {
	ctx, cancel := context.WithCancel(n.t.Context())
	listener, err := transport.Listen(ctx, r.Addr)
	if err != nil {
		n.t.Fatal(err)
	}
	r.Addr = listener.Addr().String()
	rand.Read(r.Boot[:])
	log, client := slog.New(slog.DiscardHandler), transport.NewClient(r.key, &transport.Line{})
	record := func(id delivery.ID, nonce custody.Nonce) (statement.Grant, signed.Message, bool) {
		r.mu.Lock()
		defer r.mu.Unlock()
		h, ok := r.held[id]
		h.record.Boot, h.record.Nonce = r.Boot, nonce
		return h.grant, signed.Sign(r.key, n.net.ID, h.record), ok
	}
	r.keeper = keeper.New(keeper.Config{
		Node: &nodedir.Node{Key: r.key, Network: n.net}, Boot: r.Boot, Client: client, Follower: n, Log: log,
		Released: r.released, Release: r.release,
	})
	r.announcer = announce.New(announce.Config{
		Network: n.net, Client: client, Follower: n, Log: log, Release: r.release, Attended: func(delivery.ID) bool { return true },
		Placement:  func(delivery.ID) custody.Placement { return custody.Placement{} },
		Placements: func(delivery.ID) custody.Placements { return nil },
		Record: func(id delivery.ID) (statement.Grant, signed.Message, error) {
			grant, message, held := record(id, custody.Nonce{})
			if !held {
				return grant, message, announce.ErrNothingHeld
			}
			return grant, message, nil
		},
	})
	mux, keepers := http.NewServeMux(), http.NewServeMux()
	r.keeper.Mount(keepers)
	mux.HandleFunc("/", func(w http.ResponseWriter, req *http.Request) {
		if instead := r.instead.Load(); instead != nil {
			(*instead)(w, req)
		} else {
			keepers.ServeHTTP(w, req)
		}
	})
	transport.Handle(mux, wire.Custody, func(_ context.Context, from identity.ID, q wire.CustodyRequest) (wire.CustodyReply, error) {
		if release, ok := r.released(q.Delivery); ok {
			return wire.CustodyReply{}, &wire.Refusal{Code: wire.Released, Release: release}
		}
		r.announcer.Probed(q.Delivery, from)
		if _, m, ok := record(q.Delivery, q.Nonce); ok {
			return wire.CustodyReply{Record: m}, nil
		}
		return wire.CustodyReply{}, wire.Unknown.Refuse("")
	})
	var running sync.WaitGroup
	server := transport.Server{Key: r.key, Line: &transport.Line{}, Handler: mux, MaxConns: 1000, Log: log}
	running.Go(func() { _ = server.Serve(ctx, listener) })
	running.Go(func() { _ = r.keeper.Run(ctx) })
	running.Go(func() { _ = r.announcer.Run(ctx) })
	r.stop = func() { cancel(); running.Wait(); client.Close() }
	n.t.Cleanup(r.stop)
}

func (r *node) released(id delivery.ID) (statement.Release, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.releases[id], r.releases[id] != nil
}

func (r *node) release(id delivery.ID, release statement.Release) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.releases[id] = release
}

func (r *node) behave(instead http.HandlerFunc) { r.instead.Store(&instead) }

// hold makes r claim lots, and returns its record.
func (n *testNet) hold(r *node, a *statement.Admitted, lots ...int) signed.Message {
	r.mu.Lock()
	defer r.mu.Unlock()
	record := custody.Record{Delivery: a.ID, Boot: r.Boot, Seq: r.held[a.ID].record.Seq + 1, Lots: delivery.Lots(lots...)}
	r.held[a.ID] = holding{a.Grant, record}
	return signed.Sign(r.key, n.net.ID, record)
}

// admit returns a delivery of four lots, with one copy each.
func (n *testNet) admit() *statement.Admitted {
	offer := statement.Offer{Copies: 1, Geometry: geometry.Geometry{ListingBytes: 1, PieceBytes: 4096, Data: 1, Parity: 3, StripeRows: 1}}
	rand.Read(offer.Salt[:])
	grant := statement.Grant{Offer: signed.Sign(n.sender, n.net.ID, offer)}
	grant.Votes = []signed.Message{signed.Sign(n.records[0], n.net.ID, statement.Vote{Delivery: grant.ID(), For: digest.Hash(grant.ID())})}
	a, err := grant.Open(n.net)
	if err != nil {
		n.t.Fatal(err)
	}
	return a
}

// ranked returns all nodes, the delivery's keepers first.
func (n *testNet) ranked(a *statement.Admitted) (nodes []*node) {
	for _, r := range n.Roster().Ranked(a.ID, len(n.nodes), func(roster.Relay) bool { return true }) {
		nodes = append(nodes, n.nodes[r.ID])
	}
	return nodes
}

// spread gives one lot each to the four nodes that rank last.
func (n *testNet) spread(a *statement.Admitted) (holders []*node, receipts []signed.Message) {
	holders = n.ranked(a)[len(n.nodes)-4:]
	for lot, r := range holders {
		receipts = append(receipts, n.hold(r, a, lot))
	}
	return holders, receipts
}

func (n *testNet) finder(key *identity.Key, a *statement.Admitted) lookup.Finder {
	client := transport.NewClient(key, &transport.Line{})
	n.t.Cleanup(client.Close)
	return lookup.Finder{Client: client, Network: n.net, Delivery: a}
}

// finds reports whether a lookup names exactly holders[i] for lot i.
func (n *testNet) finds(f lookup.Finder, holders []*node) error {
	found, err := f.Find(n.t.Context(), n.Roster())
	for lot, r := range holders {
		if got := found.Of(lot); err == nil && (len(got) != 1 || got[0] != r.Peer()) {
			err = fmt.Errorf("lot %d is found at %v", lot, got)
		}
	}
	return err
}

func eventually(t *testing.T, try func() error) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if err := try(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}
