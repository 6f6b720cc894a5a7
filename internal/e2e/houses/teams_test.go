package houses

import (
	"os"
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestOneSignsForATeamAndNoHouseSeesAnother(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice-studio", "bob", "carol", "dana-alone"}})
		ctx, alice, bob, carol, dana := t.Context(), c.User("alice-studio"), c.User("bob"), c.User("carol"), c.User("dana-alone")
		source, want := ct.Package(t, 2, 50_000, 1)
		ct.Fails(t, alice.Run(ctx, "send", source, "--to", "bob", "--to-any", "Sound=bob,carol"), 2, "one house")
		ct.Fails(t, alice.Run(ctx, "send", source, "--to-any", "Sound"), 2, "no members")
		id := run(t, alice, "send", source, "--to", "dana-alone", "--to-any", "South Sound=bob,carol", "--keep", "0").Delivery
		ct.Fails(t, alice.Run(ctx, "add", id, "--to", "bob"), 2, "one house")
		if s := run(t, alice, "status", id); len(s.Recipients) != 2 || s.FromMember != "alice-studio" || s.of("dana-alone").Member != "dana-alone" || len(s.of("South Sound").Team) != 2 {
			t.Fatalf("the sender sees %+v", s)
		}
		for _, relay := range c.Relays() {
			for _, lot := range relay.SignedLots() {
				lacks(t, "a relay's lot", string(ct.Must(os.ReadFile(lot))(t)), "alice-studio")
			}
		}

		ct.Receive(t, carol, id, want)
		if s := run(t, bob, "status", id); s.State != "in_custody" || len(s.Recipients) != 1 || s.Recipients[0].State != "complete" || s.Recipients[0].Member != "carol" {
			t.Errorf("carol's colleague sees %+v", s)
		}
		ct.Receive(t, dana, id, want)
		ct.AwaitRelease(t, alice, id)

		for user, others := range map[*cluster.User][]string{dana: {bob.ID, carol.ID, "carol", "South Sound"}, bob: {dana.ID, "dana-alone"}} {
			dir := t.TempDir()
			proof, page := filepath.Join(dir, "proof"), filepath.Join(dir, "report.html")
			var seen string
			for _, args := range [][]string{
				{"status", id}, {"status", id, "--node", c.Records()[0].Addr}, {"inbox"}, {"custody", id},
				{"proof", id, "--out", proof}, {"verify", proof, "--network", c.NetworkFile}, {"report", id, "--out", page},
			} {
				done := user.JSON(ctx, args...)
				ct.Check(t, done.Err())
				seen += done.Stdout + done.Stderr
			}
			lacks(t, "a recipient's command or file", seen+string(ct.Must(os.ReadFile(proof))(t))+string(ct.Must(os.ReadFile(page))(t)), others...)
			if s := run(t, c.Operator(), "verify", proof, "--network", c.NetworkFile); s.State != "delivered" || s.FromMember != "alice-studio" || s.Recipients[0].Time == "" {
				t.Errorf("a recipient's proof shows %+v", s)
			}
		}
	})
}

func TestARevokedMemberDoesNotEndItsTeamsWait(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}})
	alice := c.User("alice")
	source, want := ct.Package(t, 0, 1000, 1)
	id := run(t, alice, "send", source, "--to-any", "Sound=bob").Delivery
	run(t, alice, "add", id, "--to-any", "Sound=carol")
	ct.Check(t, ct.Want("the team", run(t, alice, "revoke", id, "--to", "bob").of("Sound").State, "waiting"))
	ct.Fails(t, c.User("bob").Run(t.Context(), "receive", id, "--out", t.TempDir()), 3, "revoked")
	ct.Check(t, ct.Want("the team", run(t, alice, "revoke", id, "--to-any", "Sound").of("Sound").State, "revoked"))
	run(t, alice, "add", id, "--to-any", "Sound=carol")
	ct.Receive(t, c.User("carol"), id, want)
	ct.Check(t, ct.Want("the state", run(t, alice, "status", id, "--wait").State, "delivered"))
}
