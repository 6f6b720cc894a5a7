package houses

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestARevocationCoversAllThatWasMeantAndLasts(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol", "dana"}})
	ctx, alice, bob, carol, dana := t.Context(), c.User("alice"), c.User("bob"), c.User("carol"), c.User("dana")
	source, want := ct.Package(t, 0, 1000, 1)
	send := func(t *testing.T, flags ...string) result {
		return run(t, alice, append([]string{"send", source, "--again"}, flags...)...)
	}
	refused := func(t *testing.T, user *cluster.User, delivery string) {
		t.Helper()
		ct.Fails(t, user.Run(ctx, "receive", delivery, "--out", t.TempDir()), 3, "revoked")
	}
	list := filepath.Join(t.TempDir(), "list")
	ct.Check(t, os.WriteFile(list, []byte("bob\n"), 0o600))
	ct.Check(t, alice.Run(ctx, "group", "add", "dropped", "bob").Err())

	for how, flags := range ct.InOrder(map[string][]string{"name": {"--to", "bob"}, "group": {"--to", "@dropped"}, "list": {"--to-file", list}}) {
		t.Run("a contact and a link of one name, by "+how, func(t *testing.T) {
			sent := send(t, "--to", "bob,carol", "--to-link", "bob")
			run(t, alice, append([]string{"revoke", sent.Delivery}, flags...)...)
			refused(t, bob, sent.Delivery)
			refused(t, newcomer(t, c), sent.Links[0].Link)
		})
	}
	t.Run("a contact and a team of one name", func(t *testing.T) {
		id := send(t, "--to", "bob,dana", "--to-any", "bob=carol").Delivery
		run(t, alice, "revoke", id, "--to", "bob")
		refused(t, bob, id)
		refused(t, carol, id)
		ct.Receive(t, dana, id, want)
	})
	t.Run("a team that is added again", func(t *testing.T) {
		id := send(t, "--to", "bob", "--to-any", "South=carol,dana").Delivery
		run(t, alice, "revoke", id, "--to", "dana")
		run(t, alice, "revoke", id, "--to", "South")
		added := alice.Run(ctx, "add", id, "--to-any", "South=carol,dana")
		ct.Check(t, added.Err())
		refused(t, dana, id)
		ct.Check(t, ct.Want("the sender is told", strings.Contains(added.Stderr, dana.ID+" was revoked alone"), true))
		ct.Receive(t, carol, id, want)
		run(t, alice, "add", id, "--to-any", "South=dana")
		ct.Receive(t, dana, id, want)
	})
	t.Run("a team that was revoked whole", func(t *testing.T) {
		id := send(t, "--to-any", "South=carol,dana").Delivery
		run(t, alice, "revoke", id, "--to", "South")
		team := run(t, alice, "add", id, "--to-any", "South=carol,dana").of("South").Team
		ct.Check(t, ct.Want("someone is left out", slices.ContainsFunc(team, func(l line) bool { return l.State != "waiting" }), false))
	})
}

func TestNobodyIsRevokedAfterTheRelease(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 3})
		ctx, alice := t.Context(), c.User("alice")
		source, want := ct.Package(t, 0, 1000, 1)
		id := run(t, alice, "send", source, "--to", "bob", "--keep", "0").Delivery
		ct.Receive(t, c.User("bob"), id, want)
		ct.AwaitRelease(t, alice, id)
		ct.Fails(t, alice.Run(ctx, "revoke", id, "--to", "bob"), 1, "its record is final")
	})
}

func TestARevocationSparesATeamThatHasAnotherNameOfThePerson(t *testing.T) {
	ct.Quick(t)
	console.Play(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}}, func(c console.Console) {
		c.Do("alice contact add South", c.User("bob").ID)
		id := c.Send("film", 1000, "--to-any South=bob,carol")
		c.Do("alice revoke", id, "--to bob")
		ct.Fails(c, c.Try("bob receive --out ./in", id), 3, "revoked")
		c.Receives("carol", id, "film")
	})
}
