package recordnode

import (
	"context"
	"maps"
	"slices"
	"sync"

	"baton/internal/connect/transport"
	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

// The votes for a member don't cover its invite's terms, so a key that was once valid can sign other terms for
// that member. A node that lacks the member may get those from a liar first, and no merge replaces them. So the
// node asks all its peers once about each such member, and follows their majority.

// unverifiedMembers are the members that the node has learned from merges, and has not yet asked its peers about.
// The zero value is ready to use.
type unverifiedMembers struct {
	mu      sync.Mutex
	serials map[network.Serial]bool
}

func (h *unverifiedMembers) add(serials ...network.Serial) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.serials == nil {
		h.serials = map[network.Serial]bool{}
	}
	for _, serial := range serials {
		h.serials[serial] = true
	}
}

func (h *unverifiedMembers) take() []network.Serial {
	h.mu.Lock()
	defer h.mu.Unlock()
	serials := slices.Collect(maps.Keys(h.serials))
	h.serials = nil
	return serials
}

// noting wraps write, so that it also notes a member who is new to the store.
func (h *unverifiedMembers) noting(serial network.Serial, write func(*txn) error) func(*txn) error {
	return func(t *txn) error {
		if old, err := inviteStateIn(t.tx, serial); err == nil && old.Member == nil {
			h.add(serial)
		}
		return write(t)
	}
}

// confirmTerms asks about the members from merges until ctx ends.
func (n *node) confirmTerms(ctx context.Context) {
	for wait.Sleep(ctx, max(n.net.Timers.Gossip, leastGossip)) == nil {
		if !n.isReady() { // the node can't yet tell which keys are valid
			continue
		}
		for batch := range slices.Chunk(slices.DeleteFunc(n.unverified.take(), n.hasSureTerms), wire.MaxFetched) {
			n.unverified.add(n.followMajority(ctx, batch)...)
		}
	}
}

// hasSureTerms reports whether an invite has no member, or one whose terms are by a key that is still valid.
func (n *node) hasSureTerms(serial network.Serial) bool {
	own, err := n.store.inviteState(serial)
	return err == nil && (own.Member == nil || n.keyring().MayInvite(own.Member.Membership.Signed()))
}

// followMajority returns those of serials on which too few peers have answered.
func (n *node) followMajority(ctx context.Context, serials []network.Serial) (unsure []network.Serial) {
	net := n.now()
	shown := make([][]record.InviteState, len(serials))
	for _, peer := range n.others(net.Records) {
		for i, inviteState := range n.inviteStatesAt(ctx, peer, serials) {
			shown[i] = append(shown[i], inviteState)
		}
	}
	for i, serial := range serials {
		if len(shown[i]) < net.Quorum()-1 {
			unsure = append(unsure, serial)
		} else if err := n.takeMajority(ctx, serial, shown[i]); err != nil {
			unsure = append(unsure, serial)
		}
	}
	return unsure
}

// inviteStatesAt returns a peer's invite states of the first serials, as far as it answers. They are not verified.
func (n *node) inviteStatesAt(ctx context.Context, peer network.Peer, serials []network.Serial) (inviteStates []record.InviteState) {
	var request wire.ItemsRequest
	for _, serial := range serials {
		request.Keys = append(request.Keys, inviteStateKey(serial))
	}
	ctx, cancel := transport.WhileMoving(ctx, sumsTimeout)
	defer cancel()
	reply, _ := transport.Do(ctx, n.client, peer, wire.MergeItems, request) // the rest is asked for again
	for _, item := range reply.Items[:min(len(reply.Items), len(serials))] {
		var inviteState record.InviteState
		if item != nil {
			inviteState, _ = record.DecodeInviteState(item.InviteState) // else it shows no member
		}
		inviteStates = append(inviteStates, inviteState)
	}
	return inviteStates
}

// takeMajority replaces the node's member with the one that more than half of all nodes show.
// Those are more than the liars and one other node that they have misled.
func (n *node) takeMajority(ctx context.Context, serial network.Serial, shown []record.InviteState) error {
	own, err := n.store.inviteState(serial)
	if err != nil {
		return err
	}
	showing := map[digest.Hash]int{}
	for _, inviteState := range shown {
		if inviteState.Serial != serial || inviteState.Member == nil || inviteState.Member.ID() != own.Member.ID() {
			continue
		}
		invite := inviteState.Member.Membership.Invite.Hash()
		if invite == own.Member.Membership.Invite.Hash() {
			continue
		}
		report, err := inviteState.Check(n.net)
		if err != nil {
			continue
		}
		if showing[invite]++; showing[invite] > len(n.now().Records)/2 {
			return n.store.update(ctx, func(t *txn) error { return t.reseat(report.Now(nobody{})) })
		}
	}
	return nil
}

// reseat replaces an invite's member with the one in news, whatever terms the stored member has.
func (t *txn) reseat(news record.News) error {
	old, err := inviteStateIn(t.tx, news.Serial)
	if err != nil {
		return err
	}
	key := inviteStateKey(news.Serial)
	t.put(inviteStatesBucket, key[:], codec.Encode(record.InviteState{Serial: news.Serial, Withdrawal: old.Withdrawal}))
	return t.mergeInviteState(news)
}
