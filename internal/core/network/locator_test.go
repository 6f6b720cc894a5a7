package network_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"baton/internal/core/network"
)

func TestALinkIsShortWithAnyAddresses(t *testing.T) {
	for form, least := range map[string]int{
		"203.0.113.%d:7440":                           13,
		"[2001:db8::%d]:7440":                         5,
		"203.0.113.%d:7440,[2001:db8::%[1]d]:7440":    8,
		"record-%d.baton.post-production.example:443": 5,
		"%d" + strings.Repeat("x", 89) + ":443":       1,
	} {
		n, relays := sample(), []network.Peer{{Addr: network.Via("middle.example:1")}}
		n.Records = nil
		for i := 1; i <= network.MaxRecords; i++ {
			n.Records = append(n.Records, network.Peer{Addr: fmt.Sprintf(form, i)})
			relays = append(relays, network.Peer{Addr: fmt.Sprintf(form, 100+i)})
		}
		link := network.DeliveryLink{Locator: n.Locate(relays), Delivery: [32]byte{1}, Seed: key(9).Seed()}
		text := link.Secret()
		if got, err := network.ParseDeliveryLink("Use " + text + ".\nYours"); err != nil || !reflect.DeepEqual(got, link) {
			t.Errorf("%s: got %v, %v", form, got.Addrs, err)
		}
		if room := network.MaxLinkChars - network.LinkLockBytes*4/3; len(text) > room || len(link.Addrs) < least {
			t.Errorf("%s: %d characters, with %v", form, len(text), link.Addrs)
		}
		if least > 10 && !slices.Contains(link.Addrs, relays[1].Addr) {
			t.Errorf("%s: no relay is among %v", form, link.Addrs)
		}
	}
}

func TestInvitesDoNotGrow(t *testing.T) {
	n := sample()
	invite := func() string {
		return network.NewToken(n.Newest(), key(0), network.Invite{Role: network.User, Issuer: key(0).ID()}, key(9)).String()
	}
	first := invite()
	for range 30 {
		if err := n.Follow(cert(0, n.Newest().Draft(), 1, 2, 3)); err != nil {
			t.Fatal(err)
		}
		if later := invite(); len(later) > len(first) {
			t.Fatalf("in epoch %d an invite has %d characters, after %d at first", n.Newest().Epoch, len(later), len(first))
		}
	}
}

// Links carry the hash, so a change to how a network is encoded would void them.
func TestTheFileHashIsFixed(t *testing.T) {
	const want = "485940bccfd908a07adc2c6f2568b9b94e61010b"
	if got := fmt.Sprintf("%x", changed(t).FileHash()); got != want {
		t.Errorf("got %s", got)
	}
	slower := sample()
	if slower.Timers.Audit++; slower.FileHash() == sample().FileHash() {
		t.Error("the hash leaves out the timers")
	}
}
