package gateway_test

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestMain(m *testing.M) { ct.Main(m) }

// A world is a network with one gateway.
type world struct {
	*cluster.Cluster
	t     *testing.T
	net   *network.Network
	named delivery.ID // by every caller, as if its key were a link's
}

func newWorld(t *testing.T) world {
	c := ct.Start(t, cluster.Options{Relays: 3, Gateways: []string{":0"}})
	return world{Cluster: c, t: t, net: ct.Must(home.Open(c.User("alice").Home))(t).Network}
}

func (w world) keyOf(user *cluster.User) *identity.Key { return ct.Must(home.Open(user.Home))(w.t).Key }

func (w world) client(key *identity.Key) *transport.Client {
	client := transport.NewUserClient(key, new(transport.Line), w.net)
	w.t.Cleanup(client.Shut)
	return client
}

// hidden gives a node an address at which nobody listens, so only the gateway's own knowledge reaches it.
func (w world) hidden(node *cluster.Node) network.Peer {
	return network.Peer{ID: ct.Must(identity.ParseID(node.ID))(w.t), Addr: node.Host.Addr(1)}
}

func (w world) echo(ctx context.Context, client *transport.Client, node *cluster.Node, bytes int) error {
	_, err := transport.Do(ctx, client, w.hidden(node), wire.Echo, make([]byte, bytes))
	return err
}

// want checks that key reaches a record node, and how its call to a relay ends.
func (w world) want(who string, key *identity.Key, want error) {
	w.t.Helper()
	client := w.client(key).ShowingLink(key, w.named)
	ct.Check(w.t, w.echo(w.t.Context(), client, w.Records()[0], 1))
	if err := w.echo(w.t.Context(), client, w.Relays()[0], 1); !errors.Is(err, want) {
		w.t.Errorf("%s: got %v, want %v", who, err, want)
	}
}

func (w world) run(user *cluster.User, args ...string) {
	w.t.Helper()
	ct.Check(w.t, user.Run(w.t.Context(), args...).Err())
}

func TestOnlyGoodKeysReachRelays(t *testing.T) {
	ct.InFakeTime(t, func(t *testing.T) {
		w := newWorld(t)
		alice, bob := w.User("alice"), w.User("bob")
		path, manifest := ct.Package(t, 0, 1000, 1)
		sent := ct.Must(cluster.Last[struct {
			Delivery string
			Links    []struct{ Name, Link string }
		}](alice.JSON(t.Context(), "send", path, "--to", "alice", "--to-link", "used", "--to-link", "revoked", "--to-link", "lapsed", "--link-expires", "10m")))(t)
		w.named = ct.Must(delivery.ParseID(sent.Delivery))(t)
		guest, keys := &cluster.User{Binary: w.Binary, Home: filepath.Join(t.TempDir(), "home")}, map[string]*identity.Key{}
		for _, link := range sent.Links {
			keys[link.Name] = identity.FromSeed(ct.Must(network.ParseDeliveryLink(link.Link))(t).Seed)
			if w.want("an unused link", keys[link.Name], nil); link.Name == "used" {
				ct.Receive(t, guest, link.Link, manifest)
			}
		}
		w.want("a member", w.keyOf(bob), nil)
		w.want("a link's owner", w.keyOf(guest), nil)
		w.want("a stranger", identity.NewKey(), transport.ErrKeyRefused)

		connected := w.client(w.keyOf(bob))
		ct.Check(t, w.echo(t.Context(), connected, w.Relays()[0], 1))
		w.run(alice, "revoke", sent.Delivery, "--to", "revoked")
		w.run(w.Operator(), "network", "withdraw", "--dir", w.Dir, "bob")
		time.Sleep(65 * time.Second) // for which an idle connection is kept
		if err := w.echo(t.Context(), connected, w.Relays()[0], 1); !errors.Is(err, transport.ErrKeyRefused) {
			t.Errorf("a withdrawn member's open connection: %v", err)
		}
		w.want("a withdrawn member", w.keyOf(bob), transport.ErrKeyRefused)
		w.want("a revoked link", keys["revoked"], transport.ErrKeyRefused)
		w.want("a link that another has used", keys["used"], transport.ErrKeyRefused)
		w.want("a link before its time is up", keys["lapsed"], nil)

		w.run(alice, "revoke", sent.Delivery, "--to", "used")
		time.Sleep(11 * time.Minute)
		w.want("a lapsed link", keys["lapsed"], transport.ErrKeyRefused)
		w.want("a revoked owner", w.keyOf(guest), transport.ErrKeyRefused)
	})
}

func TestOnlyTheNetworksNodesAreReached(t *testing.T) {
	ct.InFakeTime(t, func(t *testing.T) {
		w, other := newWorld(t), ct.Start(t, cluster.Options{Relays: 1, Records: 1})
		client := w.client(w.keyOf(w.User("alice")))
		for _, added := range ct.Must(w.AddRelays(t.Context(), 2, "--outbound-only", "1"))(t) {
			ct.Check(t, w.echo(t.Context(), client, added, 1))
		}
		if err := w.echo(t.Context(), client, other.Relays()[0], 1); !errors.Is(err, transport.ErrNoSuchNode) {
			t.Errorf("another network's relay: %v", err)
		}
		if _, err := transport.Do(t.Context(), client, w.net.Records[0], wire.RecordPayer, wire.Caller{}); !wire.Forbidden.Has(err) {
			t.Errorf("a member asks about a key: %v", err)
		}
	})
}

func TestAnOutageOfTheRecordNodesCutsNobodyOff(t *testing.T) {
	ct.InFakeTime(t, func(t *testing.T) {
		w := newWorld(t)
		client := w.client(w.keyOf(w.User("alice"))).Fleeting()
		for i := range 10 {
			ct.Check(t, w.echo(t.Context(), client, w.Relays()[0], 1))
			ct.Check(t, w.Records()[i%5].Kill())
			time.Sleep(45 * time.Second)
		}
	})
}

// haul echoes on some connections side by side for 20 s, and returns the bytes a second that passed in both directions.
func (w world) haul(key *identity.Key, node *cluster.Node, conns int) <-chan int {
	const seconds = 20
	total, counts, client := make(chan int, 1), make(chan int), w.client(key)
	ctx, cancel := context.WithTimeout(w.t.Context(), seconds*time.Second)
	for range conns {
		go func() {
			echoes := 0
			for w.echo(ctx, client, node, wire.EchoBytes) == nil {
				echoes++
			}
			counts <- echoes
		}()
	}
	go func() {
		defer cancel()
		echoes := 0
		for range conns {
			echoes += <-counts
		}
		total <- echoes * 2 * wire.EchoBytes / seconds
	}()
	return total
}

func TestMembersShareEvenlyAndStrangersGetLittle(t *testing.T) {
	ct.InFakeTime(t, func(t *testing.T) {
		w := newWorld(t)
		gateway, node := w.Gateways()[0], w.Records()[0]
		w.run(w.Operator(), "gateway", "set", "--dir", gateway.Dir, "--limit", "1600KB")
		ct.Check(t, gateway.Restart(t.Context()))
		many, few := w.haul(w.keyOf(w.User("alice")), node, 16), w.haul(w.keyOf(w.User("bob")), node, 2)
		one, another := w.haul(identity.NewKey(), node, 2), w.haul(identity.NewKey(), node, 2)
		greedy, modest, strangers := <-many, <-few, <-one+<-another
		t.Logf("bytes a second: %d on 16 connections, %d on 2, and %d for all strangers", greedy, modest, strangers)
		if min(greedy, modest) < 500e3 || greedy+modest > 1450e3 || strangers < 100e3 || strangers > 210e3 {
			t.Error("want about 700,000 for each member, and 200,000 for the strangers")
		}
	})
}
