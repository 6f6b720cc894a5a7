// Package reach tests relays that have no inbound port, on real processes.
package reach

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/lies/front"
	"baton/internal/lab/lies/liar"
)

const stepTimeout = 2 * time.Minute

func TestMain(m *testing.M) { ct.Main(m) }

// A scene is a cluster with one delivery from alice, which has been handed off.
type scene struct {
	*cluster.Cluster
	t        *testing.T
	delivery string
	manifest sample.Manifest
	lots     int
}

func newScene(t *testing.T, relays, outboundOnly int) *scene {
	t.Parallel()
	s := &scene{t: t, Cluster: ct.Start(t, cluster.Options{
		Relays: relays, OutboundOnly: outboundOnly, Records: 4, TimeScale: 60, Users: []string{"alice", "bob", "carol"},
	})}
	if open := relays - outboundOnly; open < 3 {
		s.addWithoutRoom(3 - open)
	}
	for _, relay := range s.with(true) {
		s.awaitMiddles(relay, 3)
	}
	var path string
	path, s.manifest = ct.Package(t, 0, 3_000_000, 1)
	s.delivery = ct.Must(s.User("alice").Send(t.Context(), path, "bob,carol"))(t).Delivery
	s.lots = ct.Must(s.User("alice").Custody(t.Context(), s.delivery))(t).Lots
	return s
}

// with returns the live relays of one kind.
func (s *scene) with(outboundOnly bool) []*cluster.Node {
	return slices.DeleteFunc(cluster.Live(s.Relays()), func(n *cluster.Node) bool { return n.OutboundOnly != outboundOnly })
}

func (s *scene) add(relays int, flags ...string) []*cluster.Node {
	return ct.Must(s.AddRelays(s.t.Context(), relays, flags...))(s.t)
}

func (s *scene) kill(nodes ...*cluster.Node) {
	for _, node := range nodes {
		ct.Check(s.t, node.Kill())
	}
}

// middles returns the middle relays that the roster names for a relay.
func (s *scene) middles(relay *cluster.Node) (middles []*cluster.Node) {
	status, _ := cluster.Last[struct {
		Relays []struct {
			ID    string
			Addrs []string
		}
	}](s.Operator().JSON(s.t.Context(), "network", "status", "--dir", s.Dir))
	for _, entry := range status.Relays {
		for _, node := range s.Relays() {
			if entry.ID == relay.ID && slices.Contains(entry.Addrs, "via "+node.Addr) {
				middles = append(middles, node)
			}
		}
	}
	return middles
}

// awaitMiddles waits until a relay has so many live middle relays, and none of those named.
func (s *scene) awaitMiddles(relay *cluster.Node, want int, not ...*cluster.Node) {
	s.t.Helper()
	ct.Eventually(s.t, stepTimeout, func() error {
		middles := slices.DeleteFunc(cluster.Live(s.middles(relay)), func(n *cluster.Node) bool { return slices.Contains(not, n) })
		return ct.Want("the number of "+relay.Name+"'s middle relays", len(middles), want)
	})
}

// held returns an error unless every lot is on the disks of least of relays.
func (s *scene) held(relays []*cluster.Node, least int) error {
	copies := map[int]int{}
	for _, relay := range relays {
		for lot := range relay.SignedLots() {
			copies[lot]++
		}
	}
	for lot := range s.lots {
		if copies[lot] < least {
			return fmt.Errorf("lot %d is on %d of %d relays, want %d", lot, copies[lot], len(relays), least)
		}
	}
	return nil
}

func (s *scene) awaitHeld(relays []*cluster.Node, least int) {
	s.t.Helper()
	ct.Eventually(s.t, stepTimeout, func() error { return s.held(relays, least) })
}

func (s *scene) receive(user string) { ct.Receive(s.t, s.User(user), s.delivery, s.manifest) }

// leaveOnlyOutbound kills every reachable holder. The relays that it returns in their
// place have no room, so they can only be middle relays and keepers.
func (s *scene) leaveOnlyOutbound(middles int) []*cluster.Node {
	ct.Check(s.t, s.held(s.with(true), 1))
	first := s.with(false)
	others := s.addWithoutRoom(middles)
	s.kill(first...)
	return others
}

func (s *scene) addWithoutRoom(relays int) []*cluster.Node {
	added := s.add(relays)
	for _, node := range added {
		ct.Check(s.t, s.Operator().Run(s.t.Context(), "relay", "set", "--dir", node.Dir, "--capacity", "1kB").Err())
		ct.Check(s.t, node.Restart(s.t.Context()))
	}
	return added
}

func TestTheOnlyHolderLeftIsOutboundOnlyAndItsMiddleRelaysDie(t *testing.T) {
	s := newScene(t, 3, 1)
	holder := s.with(true)[0]
	s.leaveOnlyOutbound(4)
	s.receive("bob") // while it looks for other middle relays

	s.awaitMiddles(holder, 3)
	for _, middle := range s.middles(holder) {
		ct.Check(t, middle.Pause())
	}
	s.receive("carol")

	s.awaitHeld(s.add(2), 2) // which it calls back
}

func TestMiddleRelaysThatLie(t *testing.T) {
	s := newScene(t, 3, 1)
	corrupt := func(lie string, nodes ...*cluster.Node) {
		for _, node := range nodes {
			node.Command = liar.Command(ct.Lab(t), node.Dir, lie)
			ct.Check(t, node.Restart(t.Context()))
		}
	}
	holder, middles := s.with(true)[0], s.leaveOnlyOutbound(3)
	corrupt("meddle", middles[:2]...) // nothing shows that to the relay, so it keeps them
	s.awaitMiddles(holder, 3)
	s.receive("bob")

	corrupt("strand", middles...)
	s.add(1)
	s.awaitMiddles(holder, 1, middles...)
	s.receive("carol")
}

func TestOutboundOnlyRelaysAreRepairedAuditedAndDrained(t *testing.T) {
	s := newScene(t, 8, 5)
	ct.Check(t, errors.Join(s.held(s.Relays(), 3), s.held(s.with(false), 1)))
	custody := ct.Must(s.User("bob").Custody(t.Context(), s.delivery))(t)
	ct.Check(t, ct.Want("the least copies", custody.MinCopies, 3))

	outbound := s.with(true)
	s.kill(outbound[0])
	ct.Check(t, s.Operator().Run(t.Context(), "relay", "drain", "--dir", outbound[1].Dir, "--timeout", stepTimeout.String()).Err())
	s.kill(outbound[1])
	ct.Check(t, s.held(cluster.Live(s.Relays()), 2))
	s.awaitHeld(cluster.Live(s.Relays()), 3)

	for _, path := range outbound[2].SignedLots() {
		ct.Check(t, os.Remove(path))
	}
	s.awaitHeld(cluster.Live(s.Relays()), 3)
	s.receive("bob")
}

func TestALotWhoseHoldersAreAllOutboundOnlyGetsAReachableOne(t *testing.T) {
	s := newScene(t, 3, 2)
	s.add(1, "--outbound-only", "1")
	s.leaveOnlyOutbound(3)
	s.awaitHeld(s.with(true), 3)
	ct.Eventually(t, stepTimeout, func() error {
		custody, _ := s.User("bob").Custody(t.Context(), s.delivery)
		return errors.Join(ct.Want("the least copies", custody.MinCopies, 3), ct.Want("the verdict", custody.Verdict, "short"))
	})
	s.awaitHeld(s.add(1), 1)
}

func TestAVolunteerMakesARelayOutboundOnlyAndReachableAgain(t *testing.T) {
	s := newScene(t, 3, 0)
	relay := s.Relays()[0]
	for _, step := range []struct {
		flag, says, verdict string
		middles             int
	}{{"--outbound-only", "outbound-only, via", "short", 2}, {"--outbound-only=false", "public, at " + relay.Addr, "safe", 0}} {
		ct.Check(t, s.Operator().Run(t.Context(), "relay", "set", "--dir", relay.Dir, step.flag).Err())
		ct.Check(t, relay.Restart(t.Context()))
		s.awaitMiddles(relay, step.middles)
		ct.Eventually(t, stepTimeout, func() error {
			status := s.Operator().Run(t.Context(), "relay", "status", "--dir", relay.Dir).Stdout
			custody, _ := s.User("bob").Custody(t.Context(), s.delivery)
			return errors.Join(ct.Want(status+"says "+step.says, strings.Contains(status, step.says), true), ct.Want("the verdict", custody.Verdict, step.verdict))
		})
	}
}

// The address of an outbound-only relay changes with its middle relays, and a mapped one's with its router.
func TestASendFollowsAHolderToItsNewAddress(t *testing.T) {
	s := newScene(t, 3, 0)
	relay := s.Relays()[0]
	ct.Check(t, relay.Pause())
	path, _ := ct.Package(t, 0, 3_000_000, 2)
	send := s.User("alice").Start(t.Context(), "send", path, "--to", "bob", "--timeout", "45s")
	ct.Eventually(t, stepTimeout, func() error {
		return ct.Want("whether the send has begun", len(s.Relays()[1].Files("*.lot"))+len(s.Relays()[1].Files("*.part")) > s.lots, true)
	})
	relay.Addr = ct.Must(front.SpareAddr(t.Context()))(t)
	ct.Check(t, s.Operator().Run(t.Context(), "relay", "set", "--dir", relay.Dir, "--addr", relay.Addr).Err())
	ct.Check(t, relay.Restart(t.Context()))
	ct.Check(t, send.Wait().Err())
}
