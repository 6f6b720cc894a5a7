package strangers

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
)

// sparePort returns ":PORT", or skips the test on a machine without IPv6. The port is free in both families,
// and below those that outgoing connections and dev clusters take.
func sparePort(t *testing.T) string {
	t.Helper()
	free := func(addr string) bool {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", addr)
		return err == nil && listener.Close() == nil
	}
	if !free("[::1]:0") {
		t.Skip("it needs IPv6 on loopback")
	}
	for {
		if port := fmt.Sprint(":", 8000+rand.N(2000)); free("127.0.0.1"+port) && free("[::1]"+port) {
			return port
		}
	}
}

// editIdentity replaces the first n of some text in a file of a stopped node.
func editIdentity(t *testing.T, dir, name, old, text string, n int) {
	t.Helper()
	file := filepath.Join(dir, "identity", name)
	data := ct.Must(os.ReadFile(file))(t)
	if !bytes.Contains(data, []byte(old)) {
		t.Fatalf("%s lacks %q", file, old)
	}
	ct.Check(t, os.WriteFile(file, bytes.Replace(data, []byte(old), []byte(text), n), 0o600))
}

func editRecordNodes(t *testing.T, c *cluster.Cluster, name, old, text string) {
	t.Helper()
	for _, node := range c.Records() {
		ct.Check(t, node.Kill())
		editIdentity(t, node.Dir, name, old, text, 1)
		ct.Check(t, node.Restart(t.Context()))
	}
}

// On a dual-stack host a relay's calls leave by IPv6, so that is what most record nodes see.
func TestDualStackRelayIsListedAtBothAddresses(t *testing.T) {
	t.Parallel()
	port := sparePort(t)
	c := ct.Start(t, cluster.Options{Relays: 2, Users: []string{"alice", "bob"}, TimeScale: 60})
	editRecordNodes(t, c, "node.json", `"127.0.0.1:`, `":`)
	g := initGuest(t, c, relayInvite(t, c, "ana"), port)
	editIdentity(t, g.dir, "network.json", "127.0.0.1:", "[::1]:", 4)
	g.start(t, c)

	alice, want := actor(t, c.User("alice")), "127.0.0.1"+port+",[::1]"+port
	ct.Eventually(t, 30*time.Second, func() error { return ct.Want("its addresses", g.entry(t, alice).Addr, want) })
	for _, addr := range []string{"127.0.0.1" + port, "[::1]" + port} {
		ct.Must(front.Ask(t.Context(), alice, network.Peer{ID: g.ID, Addr: addr}, wire.DialBack, wire.None{}))(t)
	}
	path, manifest := ct.Package(t, 1, 100_000, 1)
	sent := ct.Must(c.User("alice").Send(t.Context(), path, "bob"))(t)
	for _, relay := range c.Relays() {
		ct.Check(t, relay.Kill())
	}
	ct.Receive(t, c.User("bob"), sent.Delivery, manifest)
}

func TestCopyAtAnIPv6AddressAloneDoesNotCount(t *testing.T) {
	t.Parallel()
	port := sparePort(t)
	c := ct.Start(t, cluster.Options{Relays: 2, Users: []string{"alice", "bob"}, TimeScale: 60})
	alice, g := actor(t, c.User("alice")), initGuest(t, c, relayInvite(t, c, "ana"), "[::1]"+port).start(t, c)
	g.entry(t, alice)
	path, _ := ct.Package(t, 1, 100_000, 1)
	ct.Fails(t, c.User("alice").Run(t.Context(), "send", path, "--to", "bob", "--timeout", "5s"), 75, "volunteers")
	g.awaitStatus(t, c, "IPv4")

	editRecordNodes(t, c, "network.json", `"private"`, `"ipv6_only": true, "private"`)
	ct.Eventually(t, time.Minute, func() error {
		relays, err := alice.Roster(t.Context())
		if err != nil {
			return err
		}
		for _, relay := range relays.Relays() {
			if relay.Counts() != (relay.ID == g.ID) {
				return fmt.Errorf("on an IPv6-only network the relay at %s counts: %t", relay.Addr, relay.Counts())
			}
		}
		return ct.Want("relays", len(relays.Relays()), 3)
	})
}
