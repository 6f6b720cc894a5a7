package strangers

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
)

// A shelved delivery lies whole on each of three relays, which are asked as a changed program would.
type shelved struct {
	*record.Record
	t      *testing.T
	c      *cluster.Cluster
	alice  *front.Actor
	relays []network.Peer
}

func shelve(t *testing.T, c *cluster.Cluster, id string) shelved {
	s := shelved{t: t, c: c, alice: actor(t, c.User("alice"))}
	s.Record = ct.Must(s.alice.Records.Read(t.Context(), ct.Must(delivery.ParseID(id))(t)))(t)
	for _, relay := range c.Relays() {
		s.relays = append(s.relays, network.Peer{ID: ct.Must(identity.ParseID(relay.ID))(t), Addr: relay.Addr})
	}
	return s
}

// serve fails unless every relay gives a, who has the sender's ticket, both pieces and audits, or else neither.
func (s shelved) serve(a *front.Actor, served bool) error {
	ctx, ticket := s.t.Context(), s.alice.Sign(statement.Ticket{Delivery: s.ID, Recipient: a.Key.ID()}).Signature
	for _, relay := range s.relays {
		for _, err := range []error{a.ProbeWithTicket(ctx, relay, s.ID, ticket), a.Take(ctx, relay, s.ID, ticket)} {
			if served && err != nil || !served && !wire.Forbidden.Has(err) {
				return fmt.Errorf("%s is to be served: %t, but the answer is: %s", a.Key.ID().Short(), served, fmt.Sprint(err))
			}
		}
	}
	return nil
}

func (s shelved) await(a *front.Actor, served bool) {
	s.t.Helper()
	ct.Eventually(s.t, time.Minute, func() error { return s.serve(a, served) })
}

func (s shelved) withdraw(name string) {
	ct.Check(s.t, s.c.Operator().Run(s.t.Context(), "network", "withdraw", "--dir", s.c.Dir, name).Err())
}

// getsNothing fails if a can read the record, or if any record node goes on giving it its list or an
// attachment. A withdrawal is done once a quorum has it, so one node may hear of it only at the next merge.
func (s shelved) getsNothing(a *front.Actor) {
	s.t.Helper()
	ctx := s.t.Context()
	if _, err := a.Records.Read(ctx, s.ID); !strings.Contains(fmt.Sprint(err), "withdrawn") {
		s.t.Errorf("asking for the record gives: %v", err)
	}
	for _, node := range a.Network.Records {
		ct.Eventually(s.t, time.Minute, func() error {
			_, list := front.Ask(ctx, a, node, wire.RecordList, wire.ListRequest{})
			_, attachment := front.Ask(ctx, a, node, wire.RecordAttachment, wire.AttachmentRequest{Delivery: s.ID, Hash: s.Seal.LotRoots})
			return ct.Want("whether both are refused", wire.Withdrawn.Has(list) && wire.Withdrawn.Has(attachment), true)
		})
	}
}

// The timers are true, so only the record nodes' hints can bring the news within a minute.
func TestRelaysRefuseRevokedAndWithdrawnRecipients(t *testing.T) {
	t.Parallel()
	c, ctx := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}}), t.Context()
	path, manifest := ct.Package(t, 0, 1e5, 1)
	id := ct.Must(c.User("alice").Send(ctx, path, "bob,carol"))(t).Delivery
	s, bob, carol := shelve(t, c, id), actor(t, c.User("bob")), actor(t, c.User("carol"))
	ct.Check(t, cmp.Or(s.serve(bob, true), s.serve(carol, true)))

	ct.Check(t, c.User("alice").Run(ctx, "revoke", id, "--to", "bob").Err())
	s.await(bob, false)
	ct.Check(t, cmp.Or(s.serve(carol, true), s.serve(s.alice, true)))
	ct.Check(t, c.User("alice").Run(ctx, "add", id, "--to", "bob").Err())
	ct.Receive(t, c.User("bob"), id, manifest)

	s.withdraw("carol")
	s.await(carol, false)
	s.getsNothing(carol)
	stranger := ct.Must(front.NewActor(identity.NewKey(), carol.Network, network.Membership{}))(t)
	defer stranger.Close()
	for _, through := range []*front.Actor{carol, stranger} {
		if through.Records.Write(ctx, s.ID, carol.Sign(statement.Complete{Delivery: s.ID, Root: s.Seal.Root})) == nil {
			t.Error("a withdrawn recipient signs")
		}
	}

	s.await(bob, true)
	for _, node := range c.Records() {
		ct.Check(t, node.Kill())
	}
	ct.Check(t, s.serve(carol, false))
	for _, relay := range c.Relays() {
		ct.Check(t, relay.Restart(ctx))
	}
	s.await(bob, true) // with no word from the record
	ct.Check(t, s.serve(carol, false))
}

func TestRelaysRefuseARemovedDeputy(t *testing.T) {
	t.Parallel()
	c, ctx := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "dora"}}), t.Context()
	path, _ := ct.Package(t, 0, 1e5, 1)
	ct.Check(t, c.User("alice").Run(ctx, "deputy", "add", "dora").Err())
	s, dora := shelve(t, c, ct.Must(c.User("alice").Send(ctx, path, "bob"))(t).Delivery), actor(t, c.User("dora"))
	s.await(dora, true)
	ct.Check(t, c.User("alice").Run(ctx, "deputy", "remove", "dora").Err())
	s.await(dora, false)
}

func TestAWithdrawnSendersKeyOpensNothing(t *testing.T) {
	t.Parallel()
	c, ctx := ct.Start(t, cluster.Options{Relays: 3, TimeScale: 10}), t.Context()
	path, manifest := ct.Package(t, 0, 1e5, 1)
	sent := ct.Must(cluster.Last[struct {
		Delivery string
		Links    []struct{ Link string }
	}](c.User("alice").JSON(ctx, "send", path, "--to", "bob", "--to-link", "North", "--to-link", "South")))(t)
	s := shelve(t, c, sent.Delivery)
	owner, finder := &cluster.User{Binary: c.Binary, Home: t.TempDir()}, &cluster.User{Binary: c.Binary, Home: t.TempDir()}
	ct.Receive(t, owner, sent.Links[0].Link, manifest)

	s.withdraw("alice")
	ct.Fails(t, finder.Run(ctx, "receive", sent.Links[1].Link, "--out", t.TempDir()), 3, "withdrawn")
	s.getsNothing(s.alice)
	invented := identity.NewKey()
	unusedLink := identity.FromSeed(identity.Seed(s.alice.Key.Derive("link", s.ID[:], []byte("South"), digest.Number(0))))
	if _, named := s.Recipient(unusedLink.ID()); !named {
		t.Fatal("the test derives another key than the link's")
	}
	usedLink := identity.FromSeed(identity.Seed(s.alice.Key.Derive("link", s.ID[:], []byte("North"), digest.Number(0))))
	for _, key := range []*identity.Key{s.alice.Key, invented, unusedLink, usedLink} {
		thief := ct.Must(front.NewActor(key, s.alice.Network, network.Membership{}))(t)
		s.await(thief, false)
		thief.Close()
	}

	if run := c.User("bob").Run(ctx, "status", sent.Delivery); !strings.Contains(run.Stdout, "its invite is withdrawn") {
		t.Errorf("the recipient is shown:\n%s%s", run.Stdout, run.Stderr)
	}
	ct.Receive(t, c.User("bob"), sent.Delivery, manifest)
	ct.Receive(t, owner, sent.Delivery, manifest)
}

func TestADownloadByALinkOutlastsItsSendersWithdrawal(t *testing.T) {
	t.Parallel()
	c, ctx := ct.Start(t, cluster.Options{Relays: 3}), t.Context()
	path, _ := ct.Package(t, 0, 12e6, 1)
	sent := ct.Must(cluster.Last[struct {
		Delivery string
		Links    []struct{ Link string }
	}](c.User("alice").JSON(ctx, "send", path, "--to-link", "North")))(t)
	s, owner := shelve(t, c, sent.Delivery), &cluster.User{Binary: c.Binary, Home: t.TempDir()}
	received, out := make(chan error, 1), t.TempDir()
	go func() {
		received <- owner.Run(ctx, "receive", sent.Links[0].Link, "--out", out, "--limit", "1MB", "--timeout", "2m").Err()
	}()
	ct.Eventually(t, time.Minute, func() error {
		return ct.Want("the key is collected", ct.Must(s.alice.Records.Read(ctx, s.ID))(t).Recipients[0].Collected, true)
	})
	s.withdraw("alice")
	ct.Check(t, <-received)
}
