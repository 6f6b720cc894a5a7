package network_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"baton/internal/core/epoch"
	"baton/internal/core/network"
	"baton/internal/core/signed"
)

func gateways(signer byte, in epoch.Number, serial int64, addrs ...string) *signed.Message {
	list := network.GatewayList{Epoch: in, Serial: serial}
	for i, addr := range addrs {
		list.Gateways = append(list.Gateways, network.Gateway{ID: key(byte(20 + i)).ID(), Addr: addr})
	}
	return new(signed.Sign(key(signer), key(0).ID(), list))
}

func TestOnlyTheRootKeysLatestListOfGatewaysCounts(t *testing.T) {
	n := changed(t) // whose root key was 0, and is 10
	n.First().Private, n.Private = false, false
	for _, step := range []struct {
		what    string
		list    *signed.Message
		refused bool
		then    string
	}{
		{"the first", gateways(0, 0, 5, "a.example:443"), false, "a.example:443"},
		{"an older one", gateways(0, 0, 4, "b.example:443"), false, "a.example:443"},
		{"a record node's", gateways(2, 1, 9, "b.example:443"), true, "a.example:443"},
		{"the former key's, for the new epoch", gateways(0, 1, 9, "b.example:443"), true, "a.example:443"},
		{"one with a private address", gateways(10, 1, 9, "10.0.0.1:443"), true, "a.example:443"},
		{"one with an address twice", gateways(10, 1, 9, "b.example:443", "b.example:443"), true, "a.example:443"},
		{"the new key's", gateways(10, 1, 1, "c.example:443"), false, "c.example:443"},
		{"the former key's, with a high serial", gateways(0, 0, 99, "b.example:443"), false, "c.example:443"},
	} {
		if err := n.TakeGateways(step.list); (err != nil) != step.refused || n.Gateways()[0].Addr != step.then {
			t.Errorf("%s: %v, and then %v", step.what, err, n.Gateways())
		}
	}
	if err := changed(t).TakePresentGateways(gateways(0, 0, 5, "a.example:443")); !errors.Is(err, network.ErrFormerRoot) {
		t.Errorf("a node is given the former key's list: %v", err)
	}
	if parsed, err := network.Parse(n.Marshal()); err != nil || !slices.Equal(parsed.Gateways(), n.Gateways()) || parsed.FileHash() != n.FileHash() {
		t.Errorf("the file gives %v, %v", parsed, err)
	}
	if _, err := network.Parse(n.First().Marshal()); err != nil {
		t.Errorf("the first epoch's file: %v", err)
	}
}

func TestLinksAndInvitesNameAGatewayAndARecordNode(t *testing.T) {
	longest := strings.Repeat("x", 64) + ":443"
	n := sample()
	if err := n.TakeGateways(gateways(0, 0, 1, "x"+longest)); err == nil {
		t.Error("a longer name is allowed")
	} else if err := n.TakeGateways(gateways(0, 0, 1, longest, strings.Repeat("y", 64)+":443")); err != nil {
		t.Fatal(err)
	}
	link := network.DeliveryLink{Locator: n.Locate(nil)}
	if locked := link.LockedSecret("a passphrase"); len(locked) > network.MaxLinkChars {
		t.Errorf("a link has %d characters", len(locked))
	}
	invite, err := network.ParseToken(network.NewToken(n, key(0), network.Invite{Role: network.User, Issuer: key(0).ID()}, key(9)).String())
	for _, addrs := range [][]string{link.Addrs, invite.Locator.Addrs} {
		if err != nil || !slices.Contains(addrs, longest) || !slices.Contains(addrs, n.Records[0].Addr) {
			t.Errorf("got %v, %v", addrs, err)
		}
	}
}
