package home

import (
	"context"
	"errors"
	"strings"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/system/progress"
)

func linkOf(net *network.Network) network.DeliveryLink {
	return network.DeliveryLink{Locator: network.Locator{File: net.FileHash()}, Network: net}
}

// copied returns a copy of the test world's network with an edit.
func copied(edit func(*network.Network)) *network.Network {
	net := recordtest.NewWorld(5).Net
	edit(net)
	return net
}

func TestAHomeHasOneNetworkForEachID(t *testing.T) {
	first := copied(func(*network.Network) {})
	renamed := copied(func(n *network.Network) { n.Name = "renamed" })
	twin := copied(func(n *network.Network) { n.Records[0].ID = identity.NewKey().ID() })
	other := copied(func(n *network.Network) { n.ID = identity.NewKey().ID() })
	for name, before := range map[string][]*network.Network{"the home's own": {first}, "an annex": {other, first}} {
		dir := t.TempDir()
		var h *Home
		var err error
		for _, net := range before {
			if h, err = PeekOrVisit(t.Context(), dir, linkOf(net)); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := PeekOrVisit(t.Context(), dir, linkOf(twin)); !fault.Usage.Has(err) || !errors.Is(h.Heed(t.Context(), linkOf(twin)), ErrOtherNetwork) {
			t.Errorf("%s: a link of another network with its id: %v", name, err)
		}
		if same, err := PeekOrVisit(t.Context(), dir, linkOf(renamed)); err != nil || same.Dir != h.Dir || h.Heed(t.Context(), linkOf(renamed)) != nil {
			t.Errorf("%s: a link with an edited file does not lead to it: %v", name, err)
		}
		if all, err := h.Networks(); err != nil || len(all) != len(before) {
			t.Errorf("%s: the home has %d networks: %v", name, len(all), err)
		}
	}
}

func TestAnInviteOfAnotherNetworkWithTheSameIDLeavesAGuestsNetwork(t *testing.T) {
	w, dir := recordtest.NewWorld(5), t.TempDir()
	if _, err := PeekOrVisit(t.Context(), dir, linkOf(w.Net)); err != nil {
		t.Fatal(err)
	}
	twin := copied(func(n *network.Network) { n.Records[0].ID = identity.NewKey().ID() })
	ended, cancel := context.WithCancel(t.Context()) // so that no node is called
	cancel()
	_, err := Join(ended, dir, network.NewToken(twin, w.Key, network.Invite{Role: network.User}, identity.NewKey()), progress.New(nil))
	if err == nil || !strings.Contains(err.Error(), "has already joined") || strings.Contains(fault.Hint(err), "--on") {
		t.Errorf("the join: %v; hint: %s", err, fault.Hint(err))
	}
}
