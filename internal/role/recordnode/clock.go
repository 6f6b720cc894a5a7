package recordnode

import (
	"context"
	"slices"
	"sync"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/system/wait"
)

const (
	tick = time.Second
	// longestStep is the most that the clock advances between two readings. A
	// longer gap means that the node was frozen and heard nothing meanwhile.
	longestStep = 5 * tick
	// leastMemory is for how long a relay that left still counts in a roll call,
	// at any time scale.
	leastMemory = 30 * time.Second
)

// A clock counts how long the node has run, over all its starts. Only timestamps use the date. The clock never
// reads it, so a wrong or jumping date can't bring a release forward. Time that the node is down, frozen or unable
// to hear others (see [node.deaf]) only delays its votes.
type clock struct {
	mu      sync.Mutex
	elapsed time.Duration
	read    time.Time // monotonic
	stopped bool
}

func newClock(elapsed time.Duration) *clock {
	return &clock{elapsed: max(elapsed, 1), read: time.Now()}
}

func (c *clock) now() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if !c.stopped {
		c.elapsed += min(now.Sub(c.read), longestStep)
	}
	c.read = now
	return c.elapsed
}

// stop sets whether the clock is stopped. That applies from the last reading until the next call.
func (c *clock) stop(stopped bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stopped = stopped
}

// deaf reports whether a download's progress or a sender's sign of life could not get on
// record just now. Their silence then says nothing about them.
func (n *node) deaf() bool {
	t := n.tenure.Load()
	return !t.isReady() || !t.open() || n.trouble() != nil || n.cutOff(t)
}

// cutOff reports whether the node and the peers that last answered it are less than a majority. If a partition
// leaves no side with a quorum, every quorum includes such a node, and that node's vote waits.
func (n *node) cutOff(t *tenure) bool {
	n.silent.mu.Lock()
	defer n.silent.mu.Unlock()
	return len(slices.DeleteFunc(slices.Clone(t.net.Records), func(p network.Peer) bool { return n.silent.peers[p.ID] })) <= len(t.net.Records)/2
}

// silence has the peers from which the last merge failed.
type silence struct {
	mu    sync.Mutex
	peers map[identity.ID]bool
}

func (s *silence) note(peer identity.ID, silent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.peers[peer] = silent
}

// keepTime reads the clock often enough for it to run, and saves it while any
// delivery waits on it.
func (n *node) keepTime(ctx context.Context) {
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() {
		for wait.Sleep(ctx, max(n.net.Timers.Gossip, tick)) == nil {
			if !n.live.timed() {
				continue
			}
			if err := n.store.update(ctx, func(*txn) error { return nil }); err != nil && ctx.Err() == nil {
				n.log.Error("can't write to the store", "err", err)
			}
		}
	})
	for wait.Sleep(ctx, tick) == nil {
		n.store.clock.stop(n.deaf())
		n.relays.refresh()
	}
}

// recentRelays are the relays that are on the node's roster, or were a moment ago. A roll call that was whole when
// it was held still counts when a holder leaves before the votes: from then on, the loss is repair's job.
type recentRelays struct {
	clock  *clock
	net    *network.Network
	roster func() *roster.Roster

	mu   sync.Mutex
	last *roster.Roster
	gone map[identity.ID]departure
}

type departure struct {
	relay roster.Relay
	at    time.Duration
}

func (r *recentRelays) refresh() {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, current := r.clock.now(), r.roster()
	if r.last == nil {
		r.last, r.gone = current, map[identity.ID]departure{}
	}
	if current != r.last {
		for _, relay := range r.last.Relays() {
			if _, stayed := current.Get(relay.ID); !stayed {
				r.gone[relay.ID] = departure{relay, now}
			}
		}
		r.last = current
	}
	for id, d := range r.gone {
		if now-d.at > max(r.net.Timers.RelayDown, leastMemory) {
			delete(r.gone, id)
		}
	}
}

// get answers as of the last refresh.
func (r *recentRelays) get(id identity.ID) (roster.Relay, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if relay, ok := r.last.Get(id); ok {
		return relay, true
	}
	d, ok := r.gone[id]
	return d.relay, ok
}
