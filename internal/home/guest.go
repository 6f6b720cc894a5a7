package home

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"baton/internal/connect/transport"
	"baton/internal/core/epoch"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/remote/chain"
	"baton/internal/remote/follow"
	"baton/internal/system/disk"
)

const visitLock = "visit.lock"

// Guest reports whether the home has only used links, and has no invite. It can
// receive and sign, and `baton join` makes it a member under the same id.
func (h *Home) Guest() bool { return h.Member.Invite.Kind == "" }

// PeekOrVisit is like [Peek], for work on the network that a link names. If dir holds
// no home, it makes a guest's. If its home is on another network, it returns an annex.
func PeekOrVisit(ctx context.Context, dir string, link network.DeliveryLink) (*Home, error) {
	h, err := Peek(dir)
	if errors.Is(err, ErrNotJoined) {
		if link.Network, err = networkOf(ctx, link, foretold(dir)); err == nil {
			err = visit(dir, link.Network)
		}
		if err == nil {
			h, err = Peek(dir)
		}
	}
	if err == nil {
		h, err = h.onNetworkOf(ctx, link)
	}
	if err != nil {
		return nil, err
	}
	err = h.Heed(ctx, link)
	h.Network = h.Network.Newest()
	return h, err
}

// networkOf returns the network that a link carries or names. It fetches a named network unless that is the argument
// known, which may be nil.
func networkOf(ctx context.Context, link network.DeliveryLink, known *network.Network) (*network.Network, error) {
	switch {
	case link.Network != nil:
		return link.Network, nil
	case known != nil && known.FileHash() == link.File:
		return known, nil
	}
	return chain.Fetch(ctx, link.Locator, epoch.First)
}

// Heed refuses a link of another network. Otherwise it adopts what the link says of later epochs, and of whom to
// ask for them.
func (h *Home) Heed(_ context.Context, link network.DeliveryLink) error {
	if !h.knowsFile(link.File) {
		return fmt.Errorf("%w than %q", ErrOtherNetwork, h.Network.Name)
	}
	if err := h.Network.Learn(cmp.Or(link.Network, h.Network)); err != nil {
		return fmt.Errorf("the link's record nodes: %w", err)
	}
	h.linked.Store(&link.Locator)
	return nil
}

// others returns the peers to ask for epochs: the cached roster's relays, and the nodes at a link's addresses.
func (h *Home) others() (peers []network.Peer) {
	for _, relay := range follow.Cached(h.Network, h.RosterFile()).Relays() {
		peers = append(peers, relay.Peer())
	}
	if linked := h.linked.Load(); linked != nil {
		peers = append(peers, transport.Locatable(*linked)...)
	}
	return peers
}

func visit(dir string, net *network.Network) error {
	h := &Home{Dir: dir, Network: net}
	return h.found(func() error {
		if err := h.makeKey(); err != nil {
			return err
		}
		h.Member.Claim = signed.Sign(h.Key, net.ID, network.Claim{Member: h.Key.ID()}) // so that a locked home knows its id
		return nil
	})
}

// found makes h's folder a guest's home, unless another command has just done so. giveKey provides for its key.
func (h *Home) found(giveKey func() error) error {
	dir := h.Dir
	if err := disk.MkdirAll(dir, privateFolder); err != nil {
		return fault.Local.Wrap(err)
	}
	endTurn, err := disk.AwaitLock(h.path(visitLock)) // receives of several links may start at once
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
	if err := giveKey(); err != nil {
		return err
	}
	return h.settle()
}
