package network_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
)

func webNetwork() (*network.Network, *identity.Key) {
	root := identity.NewKey()
	return &network.Network{
		ID: root.ID(), Name: "web", TimeScale: 1, Timers: network.DefaultTimers(1), Records: []network.Peer{{ID: identity.ID{1}, Addr: "record.example.com:7441"}},
	}, root
}

func takeWeb(t *testing.T, n *network.Network, root *identity.Key, page string, addrs ...string) {
	t.Helper()
	var gateways []network.Gateway
	for i, addr := range addrs {
		gateways = append(gateways, network.Gateway{ID: identity.ID{9, byte(i)}, Addr: addr})
	}
	if err := n.TakeGateways(new(signed.Sign(root, n.ID, n.NextWeb(gateways, page, 1)))); err != nil {
		t.Fatal(err)
	}
}

func TestAddressesForBrowsers(t *testing.T) {
	for text, want := range map[string]string{
		"https://Files.Example.com": "https://files.example.com/", "https://example.com:443/get": "https://example.com/get/",
		"https://example.com/index.html": "https://example.com/index.html", "http://localhost:8000": "http://localhost:8000/", "http://[::1]:80/": "http://[::1]:80/",
		"http://example.com/": "", "http://localhost.example.com/": "", "files.example.com": "", "https://a@example.com/": "", "https://example.com/?a": "",
		"https://example.com/#": "", "https:///": "", "javascript:alert(1)": "", "https://example.com/a b": "", "https://exämple.com/": "", "https://example.com/" + strings.Repeat("a", 180): "",
	} {
		if got, err := network.ParsePage(text); got != want || (err == nil) != (want != "") || err == nil && network.CheckPage(got) != nil {
			t.Errorf("the page %q is %q, %v", text, got, err)
		}
	}
	for text, want := range map[string]string{
		"wss://Gate.example.com:443/": "wss://gate.example.com", "wss://example.com:8443/baton/": "wss://example.com:8443/baton/", "ws://127.0.0.1:80": "ws://127.0.0.1:80",
		"ws://example.com": "", "https://example.com": "", "wss://example.com/a,b": "", "example.com:443": "",
	} {
		if got, err := network.ParseWebAddr(text); got != want || (err == nil) != (want != "") {
			t.Errorf("the web address %q is %q, %v", text, got, err)
		}
	}
}

func TestTheListForBrowsersIsKeptApart(t *testing.T) {
	n, root := webNetwork()
	takeWeb(t, n, root, "https://old.example.com/", "wss://old.example.org")
	old := n.SignedWeb()
	takeWeb(t, n, root, "https://files.example.com/", "wss://gate.example.com")
	stored, err := network.Parse(n.Marshal())
	if err != nil || stored.TakeGateways(old) != nil {
		t.Fatal(err)
	}
	if stored.Page() != "https://files.example.com/" || !slices.Equal(stored.WebGateways(), n.WebGateways()) || !stored.IsGateway(identity.ID{9}) || stored.SignedGateways() != nil {
		t.Errorf("the file has the page %q and the gateways %v and %v", stored.Page(), stored.WebGateways(), stored.Gateways())
	}
	for name, list := range map[string]signed.Message{
		"a stranger's":              signed.Sign(identity.NewKey(), n.ID, n.NextWeb(nil, "https://evil.example.com/", 9)),
		"with a page in plain http": signed.Sign(root, n.ID, n.NextWeb(nil, "http://files.example.com/", 9)),
		"with a private gateway":    signed.Sign(root, n.ID, n.NextWeb([]network.Gateway{{Addr: "ws://localhost:1"}}, "", 9)),
	} {
		if stored.TakeGateways(&list) == nil {
			t.Errorf("a list %s is taken", name)
		}
	}
}

func TestNoGatewayIsAPagesHost(t *testing.T) {
	for _, addr := range []string{"Files.example.com:443", "wss://files.example.com:8443/baton"} {
		if network.CheckPageHost("https://files.example.com/get/", network.Gateway{Addr: addr}) == nil || network.CheckPageHost("https://example.com/", network.Gateway{Addr: addr}) != nil {
			t.Errorf("the gateway %s is misjudged", addr)
		}
	}
}

func TestALinkForABrowserHasItsSecretAfterTheHash(t *testing.T) {
	const page, passphrase = "https://files.example.com/", "abcd-efgh"
	for _, doors := range [][]string{nil, {"wss://one.example.com", "wss://two.example.com:8443/baton/"}} {
		n, root := webNetwork()
		takeWeb(t, n, root, page, doors...)
		link := network.DeliveryLink{Locator: n.Locate(nil), Seed: identity.Seed{7}}
		for _, secret := range []string{link.Secret(), link.LockedSecret(passphrase)} {
			address := n.BrowserLink(page, secret)
			unlocked, err := network.UnlockLink("Open #1:\n<"+address+">", passphrase)
			got, parseErr := network.ParseDeliveryLink(unlocked)
			if !strings.HasPrefix(address, page+"#") || err != nil || parseErr != nil || got.Seed != link.Seed || !slices.Equal(got.Doors, doors) {
				t.Errorf("%s has the doors %v: %v, %v", address, got.Doors, err, parseErr)
			}
		}
	}
}

// Released programs read no longer reply.
func TestTheLongestListsFitInOneCall(t *testing.T) {
	n, root := webNetwork()
	label := strings.Repeat("x", 64)
	var gateways, web []network.Gateway
	for i := range network.MaxGateways {
		g := network.Gateway{ID: identity.ID{byte(i)}, Addr: fmt.Sprintf("%s:%d", label, 10000+i), Region: label, Volunteer: label}
		gateways = append(gateways, g)
		g.Addr = "wss://" + g.Addr + "/" + label[:23]
		web = append(web, g)
	}
	const now = 1 << 62
	page := "https://example.com/" + strings.Repeat("a", network.MaxPageChars-21) + "/"
	for _, list := range []signed.Message{signed.Sign(root, n.ID, n.NextGateways(gateways, now)), signed.Sign(root, n.ID, n.NextWeb(web[:network.MaxWebGateways], page, now))} {
		if err := n.TakeGateways(&list); err != nil {
			t.Fatal(err)
		}
	}
	if size := len(codec.Encode(wire.GatewaysOf(n))); size > 8<<10 {
		t.Errorf("the lists have %d bytes", size)
	}
}
