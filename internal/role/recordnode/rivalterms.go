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

// The votes for a member don't cover its invite's terms, so a key that was good once can sign
// others for it. A node that lacks the member may hear those from a liar first, and no merge
// replaces them. So it asks all its peers about each such member once, and follows their majority.

// hearsay has the members that the node has from merges, and has not asked about. The zero value is ready.
type hearsay struct {
	mu      sync.Mutex
	serials map[network.Serial]bool
}

func (h *hearsay) add(serials ...network.Serial) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.serials == nil {
		h.serials = map[network.Serial]bool{}
	}
	for _, serial := range serials {
		h.serials[serial] = true
	}
}

func (h *hearsay) take() []network.Serial {
	h.mu.Lock()
	defer h.mu.Unlock()
	serials := slices.Collect(maps.Keys(h.serials))
	h.serials = nil
	return serials
}

// noting returns write, which also notes a member that is new to the store.
func (h *hearsay) noting(serial network.Serial, write func(*txn) error) func(*txn) error {
	return func(t *txn) error {
		if old, err := standingIn(t.tx, serial); err == nil && old.Member == nil {
			h.add(serial)
		}
		return write(t)
	}
}

// confirmTerms asks about the members from merges until ctx ends.
func (n *node) confirmTerms(ctx context.Context) {
	for wait.Sleep(ctx, max(n.net.Timers.Gossip, leastGossip)) == nil {
		if !n.isReady() { // it can't yet tell which keys are good
			continue
		}
		for batch := range slices.Chunk(slices.DeleteFunc(n.hearsay.take(), n.hasSureTerms), wire.MaxFetched) {
			n.hearsay.add(n.followMajority(ctx, batch)...)
		}
	}
}

// hasSureTerms reports whether an invite has no member, or one whose terms are by a key that is good.
func (n *node) hasSureTerms(serial network.Serial) bool {
	own, err := n.store.standing(serial)
	return err == nil && (own.Member == nil || n.keyring().MayInvite(own.Member.Membership.Signed()))
}

// followMajority returns those of serials on which too few peers have answered.
func (n *node) followMajority(ctx context.Context, serials []network.Serial) (unsure []network.Serial) {
	net := n.now()
	shown := make([][]record.Standing, len(serials))
	for _, peer := range n.others(net.Records) {
		for i, standing := range n.standingsAt(ctx, peer, serials) {
			shown[i] = append(shown[i], standing)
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

// standingsAt returns a peer's standings of the first serials, as far as it answers. They are not verified.
func (n *node) standingsAt(ctx context.Context, peer network.Peer, serials []network.Serial) (standings []record.Standing) {
	var request wire.ItemsRequest
	for _, serial := range serials {
		request.Keys = append(request.Keys, standingKey(serial))
	}
	ctx, cancel := transport.WhileMoving(ctx, sumsTimeout)
	defer cancel()
	reply, _ := transport.Do(ctx, n.client, peer, wire.MergeItems, request) // the rest is asked for again
	for _, item := range reply.Items[:min(len(reply.Items), len(serials))] {
		var standing record.Standing
		if item != nil {
			standing, _ = record.DecodeStanding(item.Standing) // else it shows no member
		}
		standings = append(standings, standing)
	}
	return standings
}

// takeMajority replaces the node's member with the one that more than half of all nodes show.
// Those are more than the liars and one other node that they have misled.
func (n *node) takeMajority(ctx context.Context, serial network.Serial, shown []record.Standing) error {
	own, err := n.store.standing(serial)
	if err != nil {
		return err
	}
	showing := map[digest.Hash]int{}
	for _, standing := range shown {
		if standing.Serial != serial || standing.Member == nil || standing.Member.ID() != own.Member.ID() {
			continue
		}
		invite := standing.Member.Membership.Invite.Hash()
		if invite == own.Member.Membership.Invite.Hash() {
			continue
		}
		report, err := standing.Check(n.net)
		if err != nil {
			continue
		}
		if showing[invite]++; showing[invite] > len(n.now().Records)/2 {
			return n.store.update(ctx, func(t *txn) error { return t.reseat(report.Now(nobody{})) })
		}
	}
	return nil
}

// reseat gives an invite the member of news, whatever terms it has now.
func (t *txn) reseat(news record.News) error {
	old, err := standingIn(t.tx, news.Serial)
	if err != nil {
		return err
	}
	key := standingKey(news.Serial)
	t.put(standingsBucket, key[:], codec.Encode(record.Standing{Serial: news.Serial, Withdrawal: old.Withdrawal}))
	return t.stand(news)
}
