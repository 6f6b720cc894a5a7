package quorum_test

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/remote/quorum"
)

// A node keeps one delivery's record in memory, and never merges with its peers.
type node struct {
	mu         sync.Mutex
	set        *record.Set
	next       *record.Set // if not nil, what it holds once it has given a view
	clock      time.Time
	down       bool
	refused    int // calls, while it was down
	unwritable bool
	ending     bool // it votes for nothing
	late       bool // it stores, and says that this came after its vote to release
}

type nodes struct {
	*recordtest.Delivery
	all    []*node
	line   *transport.Line
	client *quorum.Client // the sender's
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// start returns five nodes that know nothing of a delivery but its offer.
func start(t *testing.T) *nodes {
	t.Parallel()
	w := recordtest.NewWorld(5)
	n := &nodes{Delivery: w.Offer(w.User("alice", 0), 1, statement.Offer{}), line: new(transport.Line)}
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	for i, key := range w.Nodes {
		listener, err := transport.Listen(t.Context(), "127.0.0.1:0")
		check(t, err)
		w.Net.Records[i].Addr, n.all = listener.Addr().String(), append(n.all, &node{set: n.Set()})
		server := transport.Server{Key: key, Line: new(transport.Line), Handler: n.routes(i), MaxConns: 100, Log: slog.New(slog.DiscardHandler)}
		servers.Go(func() { _ = server.Serve(t.Context(), listener) })
	}
	n.connect(t)
	return n
}

// connect gives the sender a client that remembers nothing.
func (n *nodes) connect(t *testing.T) {
	client := transport.NewClient(n.Sender.Key, n.line)
	t.Cleanup(client.Close)
	n.client = quorum.New(n.Net, n.Sender.Key, client)
}

func (n *nodes) change(i int, apply func(*node)) {
	n.all[i].mu.Lock()
	defer n.all[i].mu.Unlock()
	apply(n.all[i])
}

func serve[Request, Reply any](mux *http.ServeMux, n *node, call wire.Call[Request, Reply], answer func(Request) (Reply, error)) {
	transport.Handle(mux, call, func(_ context.Context, _ identity.ID, request Request) (none Reply, _ error) {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.down {
			n.refused++
			return none, &wire.Refusal{Code: wire.Unavailable, Reason: "down", Starting: true}
		}
		return answer(request)
	})
}

func (n *nodes) routes(i int) http.Handler {
	mux, own, key := http.NewServeMux(), n.all[i], n.Nodes[i]
	serve(mux, own, wire.RecordView, func(r wire.ReadRequest) (reply wire.ViewReply, _ error) {
		view, have := record.View{Delivery: n.ID, Nonce: r.Nonce}, map[wire.EntryName]bool{}
		reply.Entries, view.Digest = own.set.Brief()
		reply.View = n.Sign(key, view)
		if len(r.Prior) > 0 {
			shown := own.set.Prior(true)
			reply.Same = shown.Agreeing(r.Nonce, r.Prior)
			reply.Entries = shown.Outside(reply.Same)
		}
		whole := own.next != nil
		own.set, own.next = cmp.Or(own.next, own.set), nil
		for _, name := range r.Have {
			have[name] = true
		}
		reply.Abridge(func(name wire.EntryName) bool {
			return have[name] || r.Share && !whole && name.Share(len(n.Nodes)) != i
		})
		return reply, nil
	})
	serve(mux, own, wire.RecordWrite, func(r wire.WriteRequest) (wire.WriteReply, error) {
		if own.unwritable {
			return wire.WriteReply{}, wire.Unavailable.Refuse("its disk is full")
		}
		set, err := own.set.Add(r.Entries...)
		if err != nil {
			return wire.WriteReply{}, err
		}
		own.set = recordtest.Timestamped(set, key, own.clock)
		stored := n.Sign(key, record.Stored{Delivery: n.ID, Digest: record.Digest(r.Entries)})
		return wire.WriteReply{Stored: stored, Late: own.late, Timestamps: own.set.Timestamps(r.Date)}, nil
	})
	serve(mux, own, wire.RecordVote, func(r wire.VoteRequest) (reply wire.Votes, _ error) {
		if own.ending {
			return reply, wire.Conflict.Refuse("the delivery is ending")
		}
		for _, m := range r.Proposals {
			reply.Votes = append(reply.Votes, n.Sign(key, statement.Vote{Delivery: n.ID, For: m.Hash()}))
		}
		return reply, nil
	})
	serve(mux, own, wire.RecordReleases, func(wire.ReleasesRequest) (wire.ReleasesReply, error) { return wire.ReleasesReply{}, nil })
	serve(mux, own, wire.RecordReaders, func(r wire.ReadersRequest) (wire.ReadersReply, error) {
		return wire.ReadersReply{Readers: slices.Repeat([]record.Readers{{Marks: []record.Mark{{1}}}}, len(r.Deliveries))}, nil
	})
	return mux
}

// give has every node store statements, and timestamp none.
func (n *nodes) give(statements ...signed.Message) {
	set := n.Set(statements...)
	for i := range n.all {
		n.change(i, func(own *node) { own.set = set })
	}
}
