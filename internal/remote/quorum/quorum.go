// Package quorum is the client of the record nodes. Each call asks all of them,
// believes only a quorum, and never waits for a dead or frozen minority.
//
// A call makes one attempt, which lasts while its bytes move. An error of class
// [fault.Later] means that the same call may succeed later, and that a write
// may have landed.
package quorum

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/remote/chain"
	"baton/internal/system/cache"
	"baton/internal/system/progress"
)

var (
	// ErrRefused means that a statement will never have a quorum: the vote split,
	// or the delivery has ended.
	ErrRefused = errors.New("the record nodes refused")
	// ErrReleased means that the delivery has ended. It implies [ErrRefused].
	ErrReleased = fmt.Errorf("%w: the delivery has ended", ErrRefused)
	// ErrEnding means that some record nodes have voted to release the data. It wraps [ErrRefused].
	ErrEnding = fmt.Errorf("%w", ErrRefused)
	// ErrSplit means that some record nodes will never vote for a statement, and the others
	// make a quorum only with nodes that don't answer. It is of class [fault.Later].
	ErrSplit = errors.New("the record nodes are split")
	// ErrUnsettled accompanies a failure to write a statement that already had its votes, and that some
	// nodes may have stored. The statement may be in effect, and the delivery may be released all the same.
	ErrUnsettled = errors.New("some record nodes may have stored it")
	// ErrShort means that a certificate's roll call credits too few copies by the
	// record nodes' rosters. It is of class [fault.Later]: hold another roll call.
	// It comes in a [record.Uncredited].
	ErrShort = errors.New("the roll call is short")
	// ErrOverloaded is a record node's answer to a caller whose turn did not come in time.
	ErrOverloaded = &wire.Refusal{
		Code: wire.Busy, Reason: "the record nodes are busy with other callers",
		Hint: "try again soon; if this lasts, the network's operator must give the record nodes more CPU",
	}
)

const (
	// roundTimeout is for a handshake and a call over a long, lossy connection. The time for the call's bytes is
	// added; see [transport.WhileMoving].
	roundTimeout = 12 * time.Second
	// grace is how long the remaining nodes get once the others have answered.
	grace = 2 * time.Second
	// maxCalls bounds the calls in flight to one node. Rounds don't wait for a slow
	// node, so without it each would open one more connection to it.
	maxCalls = 32
)

// A Client calls the record nodes as one identity. It is safe for concurrent use.
// Each of its methods keeps to one epoch, the newest that is known when it begins.
type Client struct {
	*common
	net      *network.Network
	calls    map[identity.ID]chan struct{} // in flight, by node
	answered atomic.Pointer[[]int]         // the last quorum, quickest first
	took     atomic.Int64                  // how long that round took
	gaveUp   atomic.Int32                  // rounds that left a silent node behind since then
}

// common is what the clients of all epochs share.
type common struct {
	key      *identity.Key
	client   *transport.Client
	newest   atomic.Pointer[Client]
	seeker   chain.Seeker
	fetching atomic.Int32                    // attachments in flight
	enclosed *cache.Map[digest.Hash, []byte] // attachments that came unasked
	hints    *cache.Map[delivery.ID, []wire.Hint]
	shown    *cache.Map[delivery.ID, lastRead]
	listed   *cache.Map[delivery.ID, lastRead] // see [Batch.Read]
	shelf    Shelf
}

// New returns a client. client must authenticate with key.
func New(net *network.Network, key *identity.Key, client *transport.Client) *Client {
	shared := &common{
		key: key, client: client, shelf: noShelf{},
		enclosed: cache.New[digest.Hash, []byte](len(net.Records)), hints: cache.New[delivery.ID, []wire.Hint](1),
		shown: cache.New[delivery.ID, lastRead](1), listed: cache.New[delivery.ID, lastRead](mostListed),
	}
	return shared.in(net)
}

func (s *common) in(net *network.Network) *Client {
	c := &Client{common: s, net: net, calls: map[identity.ID]chan struct{}{}}
	for _, node := range net.Records {
		c.calls[node.ID] = make(chan struct{}, maxCalls)
	}
	c.answered.Store(new([]int))
	s.newest.Store(c)
	return c
}

// now returns the client of the newest epoch.
func (c *Client) now() *Client {
	if c = c.newest.Load(); c.net.Newest() != c.net {
		return c.in(c.net.Newest())
	}
	return c
}

// do calls one node, once there is room for another call to it.
func do[Request, Reply any](ctx context.Context, c *Client, node network.Peer, call wire.Call[Request, Reply], request Request) (none Reply, _ error) {
	select {
	case c.calls[node.ID] <- struct{}{}:
		defer func() { <-c.calls[node.ID] }()
		return chain.Do(ctx, c.client, c.net, node, call, request)
	case <-ctx.Done():
		return none, transport.Blame(node, fault.Later.Wrap(context.Cause(ctx)))
	}
}

// A round is one question to every record node.
type round[T any] struct {
	what     string // for errors: "read the record"
	delivery delivery.ID
	// ask runs once for each node, all at once. It may outlive the round by grace.
	ask func(context.Context, network.Peer) (T, error)
	// take sees one reply at a time, and never more than a quorum of good ones. A
	// reply for which it returns an error does not count.
	take func(network.Peer, T) error
}

type outcome[T any] struct {
	node  int
	reply T
	err   error
}

// gather returns nil once a quorum's replies are taken.
func gather[T any](ctx context.Context, c *Client, r round[T]) error {
	nodes, need := c.net.Records, c.net.Quorum()
	// The slower nodes still get what the quorum got, which saves later reads a write-back.
	calls, cancel := transport.WhileMoving(context.WithoutCancel(ctx), roundTimeout)
	defer func() { time.AfterFunc(grace, cancel) }()
	outcomes := make(chan outcome[T], len(nodes))
	for i, node := range nodes {
		go func() {
			reply, err := r.ask(calls, node)
			outcomes <- outcome[T]{i, reply, err}
		}()
	}
	t := tally{net: c.net, delivery: r.delivery}
	var answered []int
	var timeout <-chan time.Time
	looking, stopLooking := context.WithCancel(ctx)
	defer stopLooking()
	returns := make(chan struct{}, len(nodes))
	var took time.Duration // until the last outcome
	silence := time.After(chain.Timeout)
	seek := func() { // an honest node that answers would know of a later epoch
		if t.good+len(t.refusals) <= c.net.Faulty {
			c.seeker.StartAt(ctx, c.client, c.net, t.unreached) // a second connection would only add to the load of a slow node
		}
	}
	defer func() {
		if t.good < need {
			seek()
		}
	}()
	for start := time.Now(); t.good+len(t.errs) < len(nodes) && t.verdict() == nil; {
		select {
		case o := <-outcomes:
			if o.err == nil && r.take != nil {
				o.err = transport.Blame(nodes[o.node], excused(ctx, func() error { return r.take(nodes[o.node], o.reply) }))
			}
			if t.count(nodes[o.node], o.err); o.err == nil {
				answered = append(answered, o.node)
			} else {
				go c.awaitReturn(looking, nodes[o.node], o.err, returns)
			}
			took = time.Since(start)
			if t.good == need {
				c.answered.Store(&answered)
				c.took.Store(int64(took))
				c.gaveUp.Store(0)
				return nil
			}
		case <-returns:
			t.back++
		case <-silence:
			seek()
		case <-c.net.Retired():
			return chain.ErrMoved
		case <-timeout:
			c.gaveUp.Add(1)
			return t.failure(r.what)
		case <-ctx.Done():
			return fault.Later.Errorf("%s: %d of the %d record nodes needed had answered: %w", r.what, t.good, need, context.Cause(ctx))
		}
		if timeout == nil && t.settling() {
			timeout = time.After(max(c.timeout(t.hopeless()), took))
		}
	}
	return t.failure(r.what)
}

// excused runs check on a reply. For a large record that takes seconds, which don't count against the command's timeout.
func excused(ctx context.Context, check func() error) error {
	began := time.Now()
	defer func() { progress.From(ctx).Excuse(began, time.Since(began)) }()
	return check()
}

// timeout returns how long the silent nodes get once others have refused. While they could still make a quorum it
// doubles with each failure. Otherwise one liar's refusal would cut off a slow node every time.
func (c *Client) timeout(hopeless bool) time.Duration {
	if hopeless {
		return grace
	}
	return grace << min(c.gaveUp.Load(), 3)
}

// calling returns the ask function of a [round] that sends the same request to all nodes.
func calling[Request, Reply any](c *Client, call wire.Call[Request, Reply], request Request) func(context.Context, network.Peer) (Reply, error) {
	return func(ctx context.Context, node network.Peer) (Reply, error) {
		return do(ctx, c, node, call, request)
	}
}

func notFound(id delivery.ID) error {
	return fault.NotFound.Errorf("there is no delivery %s, or it is not yours", id.Short())
}
