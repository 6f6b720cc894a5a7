package home

import (
	"context"
	"errors"
	"fmt"

	"baton/internal/connect/transport"
	"baton/internal/core/epoch"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/remote/chain"
	"baton/internal/remote/follow"
	"baton/internal/system/disk"
	"baton/internal/system/progress"
)

// Guest reports whether the home has only used links, and has no invite. It can
// receive and sign, and `baton join` makes it a member under the same id.
func (h *Home) Guest() bool { return h.Member.Invite.Kind == "" }

// PeekOrVisit is [Peek] for one who has a link. If dir holds no home, it makes a guest's on the link's network.
func PeekOrVisit(ctx context.Context, dir string, link network.DeliveryLink) (*Home, error) {
	h, err := Peek(dir)
	if !errors.Is(err, ErrNotJoined) {
		return h, err
	}
	net, err := networkOf(ctx, link)
	if err == nil {
		err = visit(dir, net)
	}
	if err != nil {
		return nil, err
	}
	return Peek(dir)
}

// networkOf returns the network that a link carries or names, and waits out passing trouble.
func networkOf(ctx context.Context, link network.DeliveryLink) (*network.Network, error) {
	if link.Network != nil {
		return link.Network, nil
	}
	client, tracker := transport.NewClient(identity.NewKey(), &transport.Link{}), progress.From(ctx)
	defer client.Close()
	tracker.Phase("finding the link's network", 0)
	return progress.Await(ctx, tracker, func() (*network.Network, error) { return chain.Fetch(ctx, client, link.File, link.Addrs) })
}

// Heed takes up what a link of h's network says of later epochs, and of whom to ask for them.
func (h *Home) Heed(link network.DeliveryLink) error {
	h.linkRelays.Store(new(append(chain.Whoever(link.Addrs), link.Relays...)))
	if link.Network == nil {
		return nil
	} else if err := h.Network.Follow(link.Network.Links(epoch.First)...); err != nil {
		return fmt.Errorf("the link's record nodes: %w", err)
	}
	return nil
}

// knownRelays returns those of the cached roster, and of a link.
func (h *Home) knownRelays() (peers []network.Peer) {
	for _, relay := range follow.Cached(h.Network, h.RosterFile()).Relays() {
		peers = append(peers, relay.Peer())
	}
	if linked := h.linkRelays.Load(); linked != nil {
		peers = append(peers, *linked...)
	}
	return peers
}

func visit(dir string, net *network.Network) error {
	h := &Home{Dir: dir, Network: net}
	if err := disk.MkdirAll(dir, privateFolder); err != nil {
		return fault.Local.Wrap(err)
	}
	endTurn, err := disk.AwaitLock(h.path("visit.lock")) // receives of several links may start at once
	if err != nil {
		return err
	}
	defer endTurn()
	unlock, err := disk.Lock(h.path("join.lock"), "making a home in "+dir)
	if err != nil {
		return err
	}
	defer unlock()
	if _, err := Peek(dir); !errors.Is(err, ErrNotJoined) {
		return err
	}
	if err := h.makeKey(); err != nil {
		return err
	}
	h.Member.Claim = signed.Sign(h.Key, net.ID, network.Claim{Member: h.Key.ID()}) // so that a locked home knows its id
	return h.settle()
}
