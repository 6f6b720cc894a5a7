package houses

import (
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestWhoComesBackAfterARevocation(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol", "dana", "erin"}})
	ctx, alice, bob, carol := t.Context(), c.User("alice"), c.User("bob"), c.User("carol")

	t.Run("one who has signed is added again", func(t *testing.T) {
		source, want := ct.Package(t, 0, 1000, 1)
		id := run(t, alice, "send", source, "--to", "bob").Delivery
		ct.Receive(t, bob, id, want)
		run(t, alice, "revoke", id, "--to", "bob")
		run(t, alice, "add", id, "--to", "bob")
		ct.Receive(t, bob, id, want)
	})
	t.Run("one who has signed gets nothing from a rerun", func(t *testing.T) {
		source, want := ct.Package(t, 0, 1000, 2)
		id := run(t, alice, "send", source, "--to", "bob,carol").Delivery
		ct.Receive(t, bob, id, want)
		run(t, alice, "revoke", id, "--to", "bob")
		ct.Receive(t, carol, id, want)
		ct.Fails(t, alice.Run(ctx, "send", source, "--to", "bob,carol"), 1, "you have revoked bob")
	})
	t.Run("one who was revoked alone is not slipped in beside a new member", func(t *testing.T) {
		source, _ := ct.Package(t, 0, 1000, 3)
		id := run(t, alice, "send", source, "--to-any", "South=bob,carol").Delivery
		run(t, alice, "revoke", id, "--to", "bob")
		run(t, alice, "add", id, "--to-any", "South=bob,dana")
		ct.Fails(t, bob.Run(ctx, "receive", id, "--out", t.TempDir()), 3, "revoked")
	})
	t.Run("a team's only member comes back with it, unless revoked alone too", func(t *testing.T) {
		source, want := ct.Package(t, 0, 1000, 6)
		id := run(t, alice, "send", source, "--to-any", "Sound=bob", "--to-any", "Grade=carol").Delivery
		for _, name := range []string{"Sound", "Sound", "Grade", "carol"} {
			run(t, alice, "revoke", id, "--to", name)
		}
		run(t, alice, "add", id, "--to-any", "Sound=bob,dana")
		ct.Receive(t, bob, id, want)
		run(t, alice, "add", id, "--to-any", "Grade=carol,erin")
		ct.Fails(t, carol.Run(ctx, "receive", id, "--out", t.TempDir()), 3, "revoked")
	})
	t.Run("one who has used a link, and has no key yet, is not slipped in with a team", func(t *testing.T) {
		source, _ := ct.Package(t, 0, 1000, 5)
		sent := run(t, alice, "send", source, "--to", "dana", "--to-link", "North")
		ct.Must(ct.Client(t, bob).UseLink(ctx, sent.Links[0].Link))(t)
		run(t, alice, "revoke", sent.Delivery, "--to", "bob")
		ct.Check(t, alice.Run(ctx, "group", "add", "crew", "bob", "carol").Err())
		run(t, alice, "add", sent.Delivery, "--to-any", "Crew=@crew")
		ct.Fails(t, bob.Run(ctx, "receive", sent.Delivery, "--out", t.TempDir()), 3, "revoked")
	})
	t.Run("one who is withdrawn stops no rerun, but a new delivery", func(t *testing.T) {
		source, _ := ct.Package(t, 0, 1000, 4)
		id := run(t, alice, "send", source, "--to", "bob,dana").Delivery
		ct.Check(t, c.Operator().Run(ctx, "network", "withdraw", "--dir", c.Dir, "dana").Err())
		ct.Check(t, ct.Want("the delivery", run(t, alice, "send", source, "--to", "bob,dana").Delivery, id))
		ct.Fails(t, alice.Run(ctx, "send", source, "--to", "bob,dana", "--again"), 2, "withdrawn")
		ct.Check(t, ct.Want("the delivery after that", run(t, alice, "send", source, "--to", "bob,dana").Delivery, id))
	})
}
