package recordnode

import (
	"context"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/epoch"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/remote/chain"
)

// startingWait lets a call ride out the catch-up of a node that just started.
const startingWait = time.Second

var (
	errCatchingUp = &wire.Refusal{Code: wire.Unavailable, Reason: "the record node is catching up with the others", Starting: true}
	errClosed     = wire.Unavailable.Refuse("the record nodes are changing to their next epoch")
	errDisplaced  = wire.Unavailable.Refuse("the record node's database was deleted or replaced, and is not written back yet")
	errMoved      = wire.Moved.Refuse("the network has a later epoch")
)

// A tenure is the node's state during one epoch.
type tenure struct {
	net   *network.Network
	began time.Time
	over  context.Context //nolint:containedctx // it ends the calls that are held open
	end   context.CancelFunc

	ready  chan struct{} // closed once caught up
	draft  atomic.Pointer[draft]
	copied atomic.Bool                    // for a draft that brings the node in
	mute   atomic.Bool                    // it is closing, or has closed
	closed atomic.Pointer[signed.Message] // its closing, once that is synced
}

// A draft is a next epoch that the node's operator wants.
type draft struct {
	network.Epoch
	signed signed.Message
}

// now returns the newest epoch that the node knows.
func (n *node) now() *network.Network { return n.net.Newest() }

func (t *tenure) isReady() bool {
	select {
	case <-t.ready:
		return true
	default:
		return false
	}
}

func (n *node) isReady() bool { return n.tenure.Load().isReady() }

// open reports whether the node still votes and acknowledges in t.
func (t *tenure) open() bool { return !t.mute.Load() && t.net.Newest() == t.net }

// beginTenure starts the node's tenure in the newest epoch. The tenure ends with ctx at the latest.
func (n *node) beginTenure(ctx context.Context) *tenure {
	closedFor := n.dir.ClosedFor() // first, since its file may bring epochs
	t := &tenure{net: n.now(), began: time.Now(), ready: make(chan struct{})}
	t.over, t.end = chain.Until(ctx, t.net)
	if t.adopt(closedFor) {
		t.mute.Store(true)
		t.closed.Store(n.closing(*closedFor))
	} else {
		t.adopt(n.dir.Approved())
	}
	n.tenure.Store(t)
	return t
}

// adopt makes m the tenure's draft if it is a valid successor of t's epoch, and reports whether it did.
func (t *tenure) adopt(m *signed.Message) bool {
	if m == nil {
		return false
	}
	body, err := t.net.OpenDraft(*m)
	if err == nil {
		t.draft.Store(&draft{body, *m})
	}
	return err == nil
}

// serveTenures runs one tenure after another until ctx ends. ready is called when the node first catches up.
func (n *node) serveTenures(ctx context.Context, ready func()) {
	ready = sync.OnceFunc(ready)
	for t, seasoned := n.tenure.Load(), false; ; t = n.beginTenure(ctx) {
		n.log.Info("in an epoch", "epoch", t.net.Epoch, "stage", n.stage(t))
		if t.net.IsRecordNode(n.key.ID()) {
			n.serveAsMember(t.over, t, seasoned, ready)
		} else {
			n.standBy(t.over, t)
		}
		if t.end(); ctx.Err() != nil {
			return
		}
		if seasoned = t.isReady() || t.copied.Load(); !t.net.IsRecordNode(n.key.ID()) {
			n.registry.Begin()
		}
	}
}

// serveAsMember returns when ctx ends. A seasoned node has been up to date since before the epoch.
func (n *node) serveAsMember(ctx context.Context, t *tenure, seasoned bool, ready func()) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { n.steward(ctx, t) })
	group.Go(func() { n.recheckStore(ctx) })
	merged := make(chan merge)
	for _, peer := range n.peers(t) {
		group.Go(func() { n.follow(ctx, t, peer, merged) })
	}
	if !n.catchUp(ctx, t, seasoned, merged) {
		return
	}
	ready()
	group.Go(func() { n.remindKeepers(ctx) })
	group.Go(func() { n.judgeDeliveries(ctx) })
	group.Go(func() { n.chargeExcess(ctx) })
	group.Go(func() { n.renewLoop(ctx) })
	n.releaseLoop(ctx)
}

func (n *node) stage(t *tenure) wire.Stage {
	member, d := t.net.IsRecordNode(n.key.ID()), t.draft.Load()
	switch {
	case member && !t.open():
		return wire.Closed
	case member && t.isReady():
		return wire.Serving
	case member:
		return wire.Starting
	case d == nil || !network.Lists(d.Records, n.key.ID()):
		return wire.Retired
	case t.copied.Load():
		return wire.Prepared
	}
	return wire.Copying
}

func (n *node) state(_ context.Context, from identity.ID, _ wire.None) (wire.NodeState, error) {
	t := n.tenure.Load()
	if err := n.Insider(from); err != nil && !t.admits(from) {
		return wire.NodeState{}, err
	}
	state := n.stateIn(t)
	state.Unreached = state.Stage == wire.Serving && !n.reached() && !n.cutOff(t)
	state.CutOff = from == n.key.ID() && n.cutOff(t)
	state.Unproven = from == n.key.ID() && state.Stage == wire.Serving && !state.Unreached && !n.called(t) && !n.cutOff(t)
	return state, nil
}

// stateIn returns what the node tells every asker of itself.
func (n *node) stateIn(t *tenure) wire.NodeState {
	state := wire.NodeState{
		Version: n.version, Epoch: t.net.Epoch, Stage: n.stage(t), Closing: t.closed.Load(), Trouble: n.troubleText(),
		Lacking: n.store.taken() < t.net.Epoch, Rescue: n.dir.Rescue(), KeyErased: n.keyErased.Load(),
		Format: delivery.NewestFormat, Admits: t.net.Offers(),
	}
	if d := t.draft.Load(); d != nil {
		state.Draft = &d.signed
	}
	return state
}

// admits reports whether id may merge from the node. A draft's nodes may do so only if this node's operator has
// approved the draft.
func (t *tenure) admits(id identity.ID) bool {
	d := t.draft.Load()
	return t.net.Newest().IsRecordNode(id) || d != nil && t.net.Newest() == t.net && network.Lists(d.Records, id)
}

// whenReady keeps a node that may be on an old disk from voting or answering. It
// gives no answer that was made after the node closed, so whatever it has signed
// is in the state that the next epoch merges. Nor does it answer from a state that its next start might not find.
func whenReady[Request, Reply any](n *node, serve handler[Request, Reply]) handler[Request, Reply] {
	return func(ctx context.Context, from identity.ID, request Request) (none Reply, _ error) {
		t := n.tenure.Load()
		if !t.open() {
			return none, errClosed
		}
		select {
		case <-t.ready:
		case <-time.After(startingWait):
			return none, errCatchingUp
		case <-ctx.Done():
			return none, errCatchingUp
		}
		reply, err := serve(ctx, from, request)
		if !t.open() {
			return none, errClosed
		} else if n.store.displaced.Load() {
			return none, errDisplaced
		}
		return reply, err
	}
}

func forPeers[Request, Reply any](n *node, serve handler[Request, Reply]) handler[Request, Reply] {
	return func(ctx context.Context, from identity.ID, request Request) (none Reply, _ error) {
		if !n.tenure.Load().admits(from) {
			return none, wire.Forbidden.Refuse("the call is for record nodes only")
		} else if err := n.checkPeerKnows(ctx); err != nil {
			return none, err
		}
		return serve(ctx, from, request)
	}
}

// inEpoch refuses the calls that name another epoch than the node's.
func (n *node) inEpoch(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t := n.tenure.Load()
		named, err := strconv.Atoi(r.URL.Query().Get(wire.EpochParameter))
		switch {
		case err != nil: // any epoch will do
			next.ServeHTTP(w, r)
		case epoch.Number(named) < t.net.Newest().Epoch:
			transport.Refuse(w, errMoved)
		case epoch.Number(named) > t.net.Epoch:
			n.seeker.Start(r.Context(), n.client, t.net)
			transport.Refuse(w, errCatchingUp)
		default:
			ctx, cancel := context.WithCancel(r.Context())
			defer cancel()
			defer context.AfterFunc(t.over, cancel)()
			next.ServeHTTP(w, r.WithContext(ctx))
		}
	})
}
