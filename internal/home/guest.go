package home

import (
	"errors"
	"fmt"
	"slices"

	"baton/internal/core/epoch"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/remote/follow"
	"baton/internal/system/disk"
)

// Guest reports whether the home has only used links, and has no invite. It can
// receive and sign, and `baton join` makes it a member under the same id.
func (h *Home) Guest() bool { return h.Member.Invite.Kind == "" }

// PeekOrVisit is [Peek] for work on the network that a link names. If dir holds
// no home, it makes a guest's.
func PeekOrVisit(dir string, link network.DeliveryLink) (*Home, error) {
	net := link.Network
	h, err := Peek(dir)
	if errors.Is(err, ErrNotJoined) {
		if err := visit(dir, net); err != nil {
			return nil, err
		}
		h, err = Peek(dir)
	}
	if err != nil {
		return nil, err
	}
	if h.Network.First().Hash() != net.First().Hash() {
		return nil, fault.WithHint(fmt.Errorf("the link is for another network than %q, which %s is on", h.Network.Name, dir), "set "+Variable+" to another folder")
	}
	if err := h.Network.Follow(net.Links(epoch.First)...); err != nil {
		return nil, fmt.Errorf("the link's record nodes: %w", err)
	}
	h.Network, h.linkRelays = h.Network.Newest(), link.Relays
	return h, nil
}

// knownRelays returns the cached roster, and the relays of a link that it lacks.
func (h *Home) knownRelays() *roster.Roster {
	known := follow.Cached(h.Network, h.RosterFile())
	for _, relay := range h.linkRelays {
		if _, listed := known.Get(relay.ID); !listed {
			known = roster.New(append(slices.Clone(known.Relays()), roster.Relay{ID: relay.ID, Addr: relay.Addr}))
		}
	}
	return known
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
