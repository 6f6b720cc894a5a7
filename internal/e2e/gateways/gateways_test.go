// Package gateways tests users who can reach a network only through its gateways.
package gateways

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/core/network"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/memnet"
	"baton/internal/storage/nodedir"
)

func TestMain(m *testing.M) { ct.Main(m) }

// An office is a network in fake time, with a firewall that lets some users reach only its gateways.
type office struct {
	*cluster.Cluster
	t       *testing.T
	inside  sync.Map     // of hosts
	blocked atomic.Int64 // dials
}

func newOffice(t *testing.T, gateways int, verdict memnet.Verdict, options cluster.Options) *office {
	options.Gateways = slices.Repeat([]string{":0"}, gateways)
	o := &office{Cluster: ct.Start(t, options), t: t}
	for _, node := range append(o.Records(), o.Relays()...) {
		node.Host.SetFirewall(func(caller *memnet.Host) memnet.Verdict {
			if _, inside := o.inside.Load(caller); inside {
				o.blocked.Add(1)
				return verdict
			}
			return memnet.Admit
		})
	}
	return o
}

func (o *office) moveIn(user *cluster.User) *cluster.User {
	o.inside.Store(user.Host, true)
	return user
}

func (o *office) stranger() *cluster.User {
	return o.moveIn(&cluster.User{Binary: o.Binary, Home: filepath.Join(o.t.TempDir(), "home"), Host: cluster.NewHost()})
}

func (o *office) uploadLink(name, regions string) string {
	made := o.User("alice").Run(o.t.Context(), "request", name, "--max", "10MB", "--regions", regions, "--json")
	var request struct{ Link string }
	ct.Check(o.t, errors.Join(made.Err(), json.Unmarshal([]byte(made.Stdout), &request)))
	return request.Link
}

// newGateway starts a gateway that the network does not name yet, and returns it with its card.
func (o *office) newGateway() (*cluster.Node, string) {
	t := o.t
	gateway := &cluster.Node{Name: "door", Dir: filepath.Join(o.Dir, "door"), Host: cluster.NewHost()}
	gateway.Addr, gateway.Command = gateway.Host.Addr(443), []string{o.Binary, "gateway", "run", "--dir", gateway.Dir}
	card := succeed(t, o.Operator(), "gateway", "init", "--dir", gateway.Dir, "--network", o.NetworkFile, "--addr", gateway.Addr, "--listen", gateway.Addr, "--limit", "950Mbit").Stdout
	ct.Check(t, gateway.Restart(t.Context()))
	t.Cleanup(func() { ct.Check(t, gateway.Kill()) })
	return gateway, card
}

func operate(t *testing.T, c *cluster.Cluster, args ...string) string {
	t.Helper()
	return strings.TrimSpace(succeed(t, c.Operator(), append(args, "--dir", c.Dir)...).Stdout)
}

func succeed(t *testing.T, user *cluster.User, args ...string) cluster.Result {
	t.Helper()
	run := user.Run(t.Context(), args...)
	ct.Check(t, run.Err())
	return run
}

type sent struct {
	Delivery string
	Links    []struct{ Link string }
}

func send(t *testing.T, user *cluster.User, args ...string) sent {
	t.Helper()
	return ct.Must(cluster.Last[sent](user.JSON(t.Context(), append([]string{"send", "--timeout", "5m"}, args...)...)))(t)
}

// countCalls counts the dials of user to node.
func countCalls(user *cluster.User, node *cluster.Node) *atomic.Int64 {
	calls := new(atomic.Int64)
	node.Host.SetFirewall(func(caller *memnet.Host) memnet.Verdict {
		if caller == user.Host {
			calls.Add(1)
		}
		return memnet.Admit
	})
	return calls
}

// wholeStory has one stranger join and send, and another look at the link and sign.
func wholeStory(t *testing.T, c *cluster.Cluster, studio, house *cluster.User) {
	succeed(t, studio, "join", operate(t, c, "network", "invite", "--user", "studio"))
	path, want := ct.Package(t, 5, 3e6, 1)
	delivery := send(t, studio, path, "--to-link", "North")
	link := delivery.Links[0].Link
	if len(link) > network.MaxLinkChars {
		t.Errorf("the link has %d characters", len(link))
	}
	if shown := succeed(t, house, "show", link).Stdout; !strings.Contains(shown, "master") {
		t.Errorf("the look shows no files:\n%s", shown)
	}
	ct.Receive(t, house, link, want)
	if status := ct.Must(studio.Status(t.Context(), delivery.Delivery))(t); status.State != "delivered" {
		t.Errorf("the delivery is %s", status.State)
	}
	kept := send(t, studio, path, "--to", c.User("bob").ID, "--again").Delivery
	for _, args := range [][]string{{"sent"}, {"inbox"}, {"custody", kept}, {"show", kept}, {"add", kept, "--to-link", "South"}, {"doctor"}, {"network", "status"}, {"cancel", kept}} {
		succeed(t, studio, args...)
	}
}

func TestEveryCommandWorksBehindAFirewall(t *testing.T) {
	for name, verdict := range map[string]memnet.Verdict{"that rejects": memnet.Reject, "that drops": memnet.Drop} {
		t.Run(name, func(t *testing.T) {
			ct.InFakeTime(t, func(t *testing.T) {
				o := newOffice(t, 2, verdict, cluster.Options{Relays: 4})
				ct.Check(t, o.Gateways()[0].Kill()) // the first that links and invites name
				wholeStory(t, o.Cluster, o.stranger(), o.stranger())
			})
		})
	}
}

func TestAUserWhoReachesTheNodesUsesNoGateway(t *testing.T) {
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOffice(t, 1, memnet.Reject, cluster.Options{Relays: 4})
		alice := o.User("alice")
		calls := countCalls(alice, o.Gateways()[0])
		path, _ := ct.Package(t, 0, 3e6, 1)
		send(t, alice, path, "--to", "bob")
		ct.Check(t, ct.Want("calls to the gateway", calls.Load(), 0))
	})
}

func TestATransferOutlivesAGateway(t *testing.T) {
	for name, fail := range map[string]func(*cluster.Node) error{"that dies": (*cluster.Node).Kill, "that freezes": (*cluster.Node).Pause} {
		t.Run(name, func(t *testing.T) {
			ct.InFakeTime(t, func(t *testing.T) {
				o := newOffice(t, 2, memnet.Drop, cluster.Options{Relays: 4})
				path, want := ct.Package(t, 0, 12e6, 1)
				// The other is down at first, so that every flow goes through the one that fails.
				interrupt := func(user string, failing, other *cluster.Node, args ...string) cluster.Transfer {
					ct.Check(t, other.Kill())
					transfer := o.moveIn(o.User(user)).Start(t.Context(), append(args, "--json", "--limit", "200KB", "--timeout", "15s")...)
					time.Sleep(20 * time.Second)
					ct.Check(t, other.Restart(t.Context()))
					ct.Check(t, fail(failing))
					run := transfer.Wait()
					t.Logf("%s took %s", args[0], run.Wall)
					return ct.Must(cluster.Last[cluster.Transfer](run))(t)
				}
				first, second := o.Gateways()[0], o.Gateways()[1]
				id := interrupt("alice", first, second, "send", path, "--to", "bob").Delivery
				ct.Check(t, want.Check(interrupt("bob", second, first, "receive", id, "--out", t.TempDir()).Path))
			})
		})
	}
}

func TestAnIdleWatchLeavesAFrozenGatewayWithoutAWarning(t *testing.T) {
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOffice(t, 2, memnet.Reject, cluster.Options{Relays: 3})
		frozen, other := o.Gateways()[0], o.Gateways()[1]
		ct.Check(t, other.Kill()) // so that every connection goes through the one that freezes
		bob := o.moveIn(o.User("bob"))
		watch := bob.Start(t.Context(), "watch", "--from", "alice", "--out", t.TempDir())
		defer watch.Kill()
		time.Sleep(25 * time.Second)
		ct.Check(t, errors.Join(other.Restart(t.Context()), frozen.Pause()))
		time.Sleep(3 * time.Minute)

		path, _ := ct.Package(t, 0, 1e5, 1)
		id := send(t, o.User("alice"), path, "--to", "bob").Delivery
		time.Sleep(time.Minute)
		ct.Check(t, ct.Want("bob's state", ct.Must(o.User("alice").Status(t.Context(), id))(t).Of(bob), "complete"))
		if said := watch.Stderr(); strings.Contains(said, "the watch goes on") {
			t.Errorf("the watch says:\n%s", said)
		}
	})
}

func TestAnOutageOfAllGatewaysIsNamedOnce(t *testing.T) {
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOffice(t, 2, memnet.Reject, cluster.Options{Relays: 3})
		path, _ := ct.Package(t, 0, 2e6, 1)
		transfer := o.moveIn(o.User("alice")).Start(t.Context(), "send", path, "--to", "bob", "--limit", "20KB", "--timeout", "60s")
		time.Sleep(20 * time.Second)
		ct.Check(t, errors.Join(o.Gateways()[0].Kill(), o.Gateways()[1].Kill()))
		run := transfer.Wait()
		ct.Fails(t, run, 75)
		if _, last, _ := strings.Cut(run.Stderr, "baton: no progress"); strings.Count(last, "none of the network's gateways") != 1 {
			t.Errorf("it says:\n%s", run.Stderr)
		}
	})
}

func TestARestrictedDeliveryPassesOnlyAGatewayThatItAllows(t *testing.T) {
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOffice(t, 1, memnet.Reject, cluster.Options{Relays: 6}) // the gateway is in the americas
		path, want := ct.Package(t, 0, 1e6, 1)
		delivery := send(t, o.User("alice"), path, "--to", "bob", "--to-link", "North", "--regions", "europe,asia")
		bob, house, link := o.moveIn(o.User("bob")), o.stranger(), delivery.Links[0].Link
		const why = "restricted to regions or volunteers that have none"
		ct.Fails(t, bob.Run(t.Context(), "receive", delivery.Delivery, "--out", t.TempDir(), "--timeout", "30s"), 75, why, "baton widen")
		ct.Fails(t, bob.Run(t.Context(), "send", path, "--to", "alice", "--regions", "europe,asia", "--timeout", "30s"), 75, why)
		ct.Fails(t, house.Run(t.Context(), "show", link), 75, why)

		succeed(t, o.User("alice"), "widen", delivery.Delivery, "--regions", "americas")
		ct.Receive(t, bob, delivery.Delivery, want)
		ct.Receive(t, house, link, want)
	})
}

func TestNobodyIsToldToWidenWhatAnUploadLinkRestricts(t *testing.T) {
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOffice(t, 1, memnet.Reject, cluster.Options{Relays: 6}) // the gateway is in the americas
		path, _ := ct.Package(t, 0, 1e5, 1)
		north, south := o.uploadLink("North", "europe,asia"), o.uploadLink("South", "europe,asia")
		ct.Fails(t, o.stranger().Run(t.Context(), "send", path, "--request", north, "--timeout", "30s"), 75, "new upload link")
		id := send(t, o.User("bob"), path, "--request", south).Delivery
		ct.Fails(t, o.moveIn(o.User("alice")).Run(t.Context(), "receive", id, "--out", t.TempDir(), "--timeout", "30s"), 75, "new upload link")
	})
}

func TestASendThatNoGatewayMayCarryLeavesItsUploadLinkUnused(t *testing.T) {
	for name, verdict := range map[string]memnet.Verdict{"rejected": memnet.Reject, "dropped": memnet.Drop} {
		t.Run(name, func(t *testing.T) {
			ct.InFakeTime(t, func(t *testing.T) {
				o := newOffice(t, 1, verdict, cluster.Options{Relays: 6}) // the gateway is in the americas
				path, _ := ct.Package(t, 0, 1e5, 1)
				link := o.uploadLink("North", "europe,asia")
				ct.Fails(t, o.stranger().Run(t.Context(), "send", path, "--request", link, "--timeout", "30s"), 75, "new upload link")
				send(t, o.User("bob"), path, "--request", link)
				send(t, o.stranger(), path, "--request", o.uploadLink("South", "europe,americas"))
			})
		})
	}
}

func TestASendThatReachesNoAllowedGatewayLeavesItsUploadLinkUnused(t *testing.T) {
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOffice(t, 2, memnet.Reject, cluster.Options{Relays: 6}) // in the americas and in europe
		path, _ := ct.Package(t, 0, 1e5, 1)
		link := o.uploadLink("North", "europe,asia")
		ct.Check(t, o.Gateways()[1].Kill())
		ct.Fails(t, o.stranger().Run(t.Context(), "send", path, "--request", link, "--timeout", "30s"), 75, "still unused")
		send(t, o.User("bob"), path, "--request", link)
	})
}

func TestAnOperatorAddsAndRemovesAGateway(t *testing.T) {
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOffice(t, 0, memnet.Reject, cluster.Options{Relays: 4})
		alice, bob, late := o.User("alice"), o.User("bob"), o.Records()[0]
		ct.Check(t, late.Kill())
		gateway, card := o.newGateway()
		if listed := operate(t, o.Cluster, "network", "gateways", "--add", card, "--region", "europe"); !strings.HasSuffix(listed, gateway.Addr+" in europe: up") {
			t.Errorf("it lists %q", listed)
		}

		path, want := ct.Package(t, 0, 1e6, 1)
		id := send(t, alice, path, "--to", "bob", "--to-link", "North").Delivery // by which she learns of it
		succeed(t, o.moveIn(alice), "custody", id)
		ct.Fails(t, o.moveIn(bob).Run(t.Context(), "inbox"), 75)
		succeed(t, bob, "network", "update", o.NetworkFile)
		ct.Receive(t, bob, id, want)

		ct.Check(t, late.Restart(t.Context()))
		time.Sleep(2 * time.Minute)
		ct.Check(t, ct.Want("the gateways that the late node knows", len(networkOf(t, late).Gateways()), 1))

		operate(t, o.Cluster, "network", "gateways", "--remove", gateway.Addr)
		time.Sleep(3 * time.Minute)
		ct.Fails(t, alice.Run(t.Context(), "send", path, "--to", "bob", "--again", "--timeout", "30s"), 75)
		ct.Fails(t, o.Operator().Run(t.Context(), "network", "gateways", "--dir", o.Dir, "--remove", gateway.Addr), 2, "names 0 gateways")
	})
}

func TestAGatewayThatLostItsFolderIsReplacedAtOnce(t *testing.T) {
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOffice(t, 1, memnet.Reject, cluster.Options{Relays: 4})
		path, want := ct.Package(t, 0, 1e5, 1)
		delivery := send(t, o.User("alice"), path, "--to", "bob", "--to-link", "North")
		gateway := o.Gateways()[0]
		ct.Check(t, errors.Join(gateway.Kill(), os.RemoveAll(gateway.Dir)))
		ct.Fails(t, o.Operator().Run(t.Context(), "gateway", "run", "--dir", gateway.Dir), 5, "baton gateway init")
		ct.Check(t, ct.Want("mentions of its address", strings.Count(operate(t, o.Cluster, "network", "gateways"), " at "+gateway.Addr), 1))

		card := succeed(t, o.Operator(), "gateway", "init", "--dir", gateway.Dir, "--network", o.NetworkFile, "--addr", gateway.Addr, "--listen", gateway.Addr, "--limit", "950Mbit").Stdout
		ct.Check(t, gateway.Restart(t.Context()))
		time.Sleep(time.Second) // it has fetched the roster, with the old list
		operate(t, o.Cluster, "network", "gateways", "--add", card)
		ct.Check(t, ct.Want("the list that the gateway hands out", networkOf(t, gateway).Gateways()[0], networkOf(t, o.Records()[0]).Gateways()[0]))
		succeed(t, o.stranger(), "show", delivery.Links[0].Link)
		ct.Receive(t, o.moveIn(o.User("bob")), delivery.Delivery, want)
	})
}

func TestADeliveryWhoseOnlyAllowedGatewayIsDownIsNotCalledLost(t *testing.T) {
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOffice(t, 2, memnet.Reject, cluster.Options{Relays: 6}) // in the americas and in europe
		path, _ := ct.Package(t, 0, 1e5, 1)
		id := send(t, o.User("alice"), path, "--to", "bob", "--regions", "europe,asia").Delivery
		bob, allowed := o.moveIn(o.User("bob")), o.Gateways()[1]
		ct.Check(t, allowed.Kill())
		ct.Fails(t, bob.Run(t.Context(), "receive", id, "--out", t.TempDir(), "--timeout", "30s"), 75,
			"gateways that this restricted delivery may pass can be reached", "tell the network's operator; the gateways are "+allowed.Addr+"\n")
		ct.Check(t, ct.Want("the verdict", ct.Must(bob.Custody(t.Context(), id))(t).Verdict, "unknown"))
	})
}

// The record nodes tell such a gateway of no revocation, and a restricted delivery may no longer pass it.
func TestARemovedGatewayEndsTheTransfersThatItCarries(t *testing.T) {
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOffice(t, 1, memnet.Reject, cluster.Options{Relays: 3})
		path, _ := ct.Package(t, 0, 6e6, 1)
		id := send(t, o.User("alice"), path, "--to", "bob").Delivery
		transfer := o.moveIn(o.User("bob")).Start(t.Context(), "receive", id, "--out", t.TempDir(), "--limit", "20KB", "--timeout", "60s") // it needs five minutes
		time.Sleep(10 * time.Second)
		operate(t, o.Cluster, "network", "gateways", "--remove", o.Gateways()[0].Addr)
		ct.Fails(t, transfer.Wait(), 75)
	})
}

func networkOf(t *testing.T, node *cluster.Node) *network.Network {
	return ct.Must(nodedir.Inspect(node.Dir))(t).Network
}
