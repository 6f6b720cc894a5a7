package reach

import (
	"context"
	"testing"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/lies/front"
	"baton/internal/storage/nodedir"
)

func TestTheOnlyReachableHolderDoesNotEndItsDrain(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 6, OutboundOnly: 3}, func(c console.Console) {
		ct.Must(c.AddRelays(c.Context(), 1))(c) // so that three open ports are left
		for _, full := range []string{"relay-1", "relay-2", "relay-6"} {
			c.Set(c.Node(full), "--capacity 1kB")
		}
		time.Sleep(20 * time.Second)
		id := c.Send("film", 5e6, "--to bob")
		ct.Fails(c, c.Try("operator relay drain --dir $relay-0 --timeout 2m"), 75)
		c.Receives("bob", id, "film")
	})
}

// With 3 open ports of 30, lots need no reachable holder. With more they do.
func TestADeliveryBecomesSafeAgainAsVolunteersOpenTheirPorts(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 30, OutboundOnly: 27}, func(c console.Console) {
		time.Sleep(100 * time.Second)
		id := c.Send("film", 20e6, "--to bob")
		for _, relay := range c.Relays()[3:12] {
			c.Shut(relay)
			c.Set(relay, "--outbound-only=false --listen", relay.Addr)
			time.Sleep(time.Minute)
			c.Await("it is safe", 40*time.Minute, func() bool { return c.Custody("alice", id).Verdict == "safe" })
		}
	})
}

func TestAnOutboundOnlyRelayTakesNoCallAtANamedAddress(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 4}, func(c console.Console) {
		relay := c.Relays()[0]
		peer := network.Peer{ID: ct.Must(identity.ParseID(relay.ID))(c), Addr: relay.Addr}
		answers := func() bool {
			client := front.NewClient(ct.Must(nodedir.Inspect(c.Relays()[1].Dir))(c).Key)
			defer client.Close()
			ctx, cancel := context.WithTimeout(c.Who("relay-1").Context(c.Context()), 3*time.Second)
			defer cancel()
			return client.Probe(ctx, peer) == nil
		}
		c.Set(relay, "--listen", relay.Addr)
		console.Equal(c, "whether it answers with an open port", answers(), true)
		c.Set(relay, "--outbound-only")
		time.Sleep(3 * time.Second)
		c.Says(c.Do("relay-0 relay status --dir $relay-0"), "outbound-only")
		console.Equal(c, "whether it answers once it is outbound-only", answers(), false)
	})
}
