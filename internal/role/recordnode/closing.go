package recordnode

import (
	"context"
	"slices"
	"sync"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/remote/chain"
	"baton/internal/system/wait"
)

const (
	// stateEvery is how often the nodes poll each other while a draft is approved. It makes up most of the pause
	// in a change of epoch.
	stateEvery   = 100 * time.Millisecond
	stateTimeout = 3 * time.Second
)

// A caucus holds the latest states that the nodes of an epoch, and those of its draft, have reported.
type caucus struct {
	net   *network.Network
	draft *draft

	mu       sync.Mutex
	states   map[network.Peer]wire.NodeState // by the address that was asked
	closings map[identity.ID]signed.Message  // checked, and kept if the node falls silent
}

func (c *caucus) hear(peer network.Peer, state wire.NodeState, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.states[peer] = state; err != nil || !state.Knows(c.net.Offers()) {
		delete(c.states, peer)
	}
	node := peer.ID
	if _, known := c.closings[node]; !known && state.Closing != nil && state.Closing.Author.ID() == node &&
		c.net.CheckClosing(*state.Closing, c.draft.signed.Hash()) == nil {
		c.closings[node] = *state.Closing
	}
}

// ripe reports whether a change of epoch would now pause the network only briefly: enough operators have approved,
// enough nodes can hand the record over, and the next epoch's nodes answer at their new addresses and know its
// format. A node that can't write, or does not know the present format, counts toward none of these. Once an honest
// node has found the change ripe, all nodes follow.
func (c *caucus) ripe() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	size, draft, present := c.net.Size(), c.draft.signed.Hash(), 0
	approvals := c.count(func(s wire.NodeState) bool { return s.Trouble == "" && s.Draft != nil && s.Draft.Hash() == draft })
	rescue := size.IsRescue(c.count(func(s wire.NodeState) bool { return s.Rescue == draft }))
	handsOver := rescue || c.count(wire.NodeState.CanHandOver) >= size.Handover(false).Least // in a rescue the approvers are enough
	prepared := true
	for _, node := range c.draft.Records {
		state, up := c.states[node]
		knows := state.Knows(c.net.OffersAfter(c.draft.Epoch))
		if prepared = prepared && (c.net.IsRecordNode(node.ID) || state.Stage == wire.Prepared && knows); up && state.Trouble == "" && knows {
			present++
		}
	}
	return len(c.closings) > c.net.Faulty ||
		prepared && handsOver && approvals >= size.Closers(c.draft.Rival) && present >= c.draft.Size().Quorum()
}

// count returns how many of the epoch's nodes have reported a state for which holds is true, at any of their addresses.
func (c *caucus) count(holds func(wire.NodeState) bool) int {
	nodes := map[identity.ID]bool{}
	for node, state := range c.states {
		if c.net.IsRecordNode(node.ID) && holds(state) {
			nodes[node.ID] = true
		}
	}
	return len(nodes)
}

// certificate returns the next epoch's certificate. whole is true once enough nodes have closed for it.
func (c *caucus) certificate() (cert network.EpochCertificate, whole bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	cert.Epoch = c.draft.signed
	due := c.net.Size().Closers(c.draft.Rival)
	for _, node := range c.net.Records {
		if closing, ok := c.closings[node.ID]; ok && len(cert.Closings) < due {
			cert.Closings = append(cert.Closings, closing)
		}
	}
	return cert, len(cert.Closings) == due
}

// steward takes the node from its operator's approval to the next epoch. It returns when ctx ends.
func (n *node) steward(ctx context.Context, t *tenure) {
	for ctx.Err() == nil {
		if d := t.draft.Load(); d != nil {
			n.convene(ctx, t, d)
		} else if wait.Sleep(ctx, tick) == nil {
			t.adopt(n.dir.Approved())
		}
	}
}

// convene runs the change of epoch for one draft. It returns when ctx ends, or when the operator has approved another draft.
func (n *node) convene(ctx context.Context, t *tenure, d *draft) {
	n.log.Info("the operator has approved a draft", "epoch", d.Number, "draft", d.signed.Hash().String())
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	defer func() { cancel(); group.Wait() }()
	c := &caucus{net: t.net, draft: d, states: map[network.Peer]wire.NodeState{}, closings: map[identity.ID]signed.Message{}}
	var self network.Peer
	for _, peer := range addresses(t.net.Records, d.Records) {
		if peer.ID == n.key.ID() && slices.Contains(t.net.Records, peer) {
			self = peer
		} else { // at a new address it must find itself like any other
			group.Go(func() { n.poll(ctx, c, peer) })
		}
	}
	for read := time.Now(); ctx.Err() == nil; _ = wait.Sleep(ctx, stateEvery/2) {
		c.hear(self, n.stateIn(t), nil)
		var err error
		if cert, whole := c.certificate(); whole {
			err = t.net.Follow(cert)
		} else if t.closed.Load() == nil && (t.mute.Load() || c.ripe()) {
			err = n.close(ctx, t, d)
		}
		if err != nil && ctx.Err() == nil && n.unreadable.Allow() {
			n.log.Error("can't change to the next epoch", "err", err)
		}
		if !t.mute.Load() && time.Since(read) > tick {
			if read = time.Now(); t.adopt(n.dir.Approved()) && t.draft.Load().signed.Hash() != d.signed.Hash() {
				return
			}
		}
	}
}

func (n *node) poll(ctx context.Context, c *caucus, peer network.Peer) {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, stateEvery) {
		call, cancel := context.WithTimeout(ctx, stateTimeout)
		state, err := chain.Do(call, n.client, c.net, peer, wire.RecordState, wire.None{})
		cancel()
		c.hear(peer, state, err)
	}
}

// close ends the node's votes in t for good. A node that lacks the record would then
// count among the faulty, so it first waits for as long as a catch-up could be expected.
func (n *node) close(ctx context.Context, t *tenure, d *draft) error {
	if n.store.surveyed() < indexed { // it could not yet hand over its pledges
		return nil
	}
	if n.store.taken() < t.net.Epoch {
		if time.Since(t.began) < stillStarting {
			return nil
		}
		if err := n.store.update(ctx, func(x *txn) error { x.setTaken(t.net.Epoch); return nil }); err != nil {
			return err
		}
	}
	t.mute.Store(true)
	if err := n.dir.CloseFor(t.net, d.signed); err != nil {
		return err
	}
	t.closed.Store(n.closing(d.signed))
	n.log.Info("closed for the next epoch", "epoch", d.Number)
	return nil
}

func (n *node) closing(draft signed.Message) *signed.Message {
	return new(signed.Sign(n.key, n.net.ID, network.Closing{Next: draft.Hash()}))
}

// others returns each node in lists once, without this one.
func (n *node) others(lists ...[]network.Peer) (peers []network.Peer) {
	for _, peer := range slices.Concat(lists...) {
		if peer.ID != n.key.ID() && !network.Lists(peers, peer.ID) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// addresses returns each node once for each address that the present epoch or the next gives it.
func addresses(present, next []network.Peer) []network.Peer {
	return slices.Concat(present, slices.DeleteFunc(slices.Clone(next), func(p network.Peer) bool { return slices.Contains(present, p) }))
}

// standBy runs the tenure of a node that is not in the epoch. A node that a draft adds copies the record, so that
// the change of epoch need not wait for the copy. Any other node only tells remaining callers where the network
// has gone.
func (n *node) standBy(ctx context.Context, t *tenure) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { n.retire(ctx, t) })
	for n.stage(t) == wire.Retired {
		chain.Seek(ctx, n.client, t.net)
		if wait.Sleep(ctx, max(n.net.Timers.Gossip, tick)) != nil {
			return
		}
		t.adopt(n.dir.Approved())
	}
	group.Go(func() { n.recheckStore(ctx) })
	merged, copied := make(chan merge), map[identity.ID]bool{}
	for _, peer := range addresses(t.net.Records, t.draft.Load().Records) {
		if t.net.IsRecordNode(peer.ID) {
			group.Go(func() { n.follow(ctx, t, peer, merged) })
		}
	}
	for {
		select {
		case m := <-merged:
			if copied[m.from] = true; len(copied) >= t.net.Size().Witnesses() && !t.copied.Load() {
				t.copied.Store(n.store.noteCopied(ctx, t.net.Epoch) == nil)
			}
		case <-ctx.Done():
			return
		}
	}
}
