package houses

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

type sight struct {
	Delivery, From, Title, Note string
	FromMember                  string `json:"from_member"`
	Files                       int
	Bytes                       int64
}

func look(t *testing.T, user *cluster.User, args ...string) sight {
	t.Helper()
	return ct.Must(cluster.Last[sight](user.JSON(t.Context(), append([]string{"show"}, args...)...)))(t)
}

func saved(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "saved.txt")
	ct.Check(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// backdated makes a folder look like an earlier cut, whose files have the same names and sizes.
func backdated(t *testing.T, top string) string {
	ct.Check(t, filepath.WalkDir(top, func(path string, _ os.DirEntry, err error) error {
		return cmp.Or(err, os.Chtimes(path, time.Time{}, time.Unix(1e6, 0)))
	}))
	return top
}

func TestAStrangerLooksBeforeItSigns(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 12, OutboundOnly: 3, Users: []string{"alice"}})
	ctx, alice, north, other := t.Context(), c.User("alice"), newcomer(t, c), newcomer(t, c)
	source, want := ct.Package(t, 3000, 600_000, 1) // a listing of several pieces
	sent := run(t, alice, "send", source, "--to-link", "North", "--to-link", "South", "--title", "Reel 1", "--note", "Under embargo")
	id, link := sent.Delivery, sent.Links[0].Link
	if len(link) > 300 {
		t.Errorf("the link has %d characters", len(link))
	}
	before := run(t, alice, "status", id).of("North")
	unused := func(when string) {
		t.Helper()
		if now := run(t, alice, "status", id).of("North"); now.Owner != "" || !reflect.DeepEqual(now, before) {
			t.Errorf("%s, the sender sees %+v", when, now)
		}
	}
	seen := sight{id, alice.ID, "Reel 1", "Under embargo", "alice", 3000, 600_000}
	for _, home := range []*cluster.User{north, other} {
		ct.Check(t, ct.Want("what a stranger sees", look(t, home, link), seen))
	}
	ct.Fails(t, other.Run(ctx, "status", id), 3)
	unused("after two looks")

	file, taken := saved(t, ""), t.TempDir()
	ct.Check(t, os.WriteFile(filepath.Join(taken, "master"), nil, 0o600))
	otherCut, _ := ct.Package(t, 3000, 600_000, 1)
	mine, out := filepath.Join(t.TempDir(), "master"), t.TempDir()
	ct.Check(t, errors.Join(os.Mkdir(mine, 0o700), os.WriteFile(filepath.Join(mine, "my notes"), nil, 0o600)))
	for _, flags := range [][]string{
		{"--out", filepath.Join(file, "in")}, {"--out", taken}, {"--out", filepath.Dir(mine)},
		{"--out", filepath.Dir(backdated(t, otherCut))}, {"--out", out, "--mhl", filepath.Join(file, "list")},
	} {
		ct.Fails(t, other.Run(ctx, append([]string{"receive", link}, flags...)...), 5, "this try has not used the link")
	}
	ct.Fails(t, other.Run(ctx, "receive", link, "--out", t.TempDir(), "--only", "no-such-file"), 2)
	unused("after tries that failed")
	ct.Check(t, ct.Want("what a try leaves", len(ct.Must(os.ReadDir(taken))(t)), 1))

	// The very files are in nobody's way.
	mail := saved(t, "Alice wrote:\r\n> "+link[:70]+"\r\n> "+link[70:]+".")
	ct.Check(t, ct.Want("what a saved mail shows", look(t, north, mail), seen))
	ct.Must(north.Receive(ctx, mail, filepath.Dir(source)))(t)
	ct.Receive(t, north, link, want)

	ct.Check(t, ct.Want("what its owner sees", look(t, north, link), seen))
	ct.Fails(t, other.Run(ctx, "show", link), 3, "already used", "tell the sender")
	run(t, alice, "revoke", id, "--to", "North,South")
	ct.Fails(t, north.Run(ctx, "show", link), 3, "revoked")
	ct.Fails(t, other.Run(ctx, "show", sent.Links[1].Link), 3, "revoked")
}

func TestALinkIsLookedAtAndUsedFromGo(t *testing.T) {
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob"}})
		bob, client := c.User("bob"), ct.Client(t, c.User("bob"))
		source, _ := ct.Package(t, 2, 1000, 1)
		ctx, link := bob.Context(t.Context()), run(t, c.User("alice"), "send", source, "--to-link", "North").Links[0].Link
		taken := t.TempDir()
		ct.Check(t, os.WriteFile(filepath.Join(taken, "master"), nil, 0o600))
		if _, err := client.UseLinkFor(ctx, link, baton.ReceiveOptions{Out: taken}); !errors.Is(err, baton.ErrLocal) || !errors.As(err, new(*baton.InTheWay)) {
			t.Errorf("a name in the way gives %v", err)
		}

		// While no relay answers, a receive waits for the listing before it uses the link.
		for _, relay := range c.Relays() {
			ct.Check(t, relay.Kill())
		}
		ct.Fails(t, bob.Run(t.Context(), "show", link), 75)
		ct.Fails(t, bob.Run(t.Context(), "receive", link, "--out", taken, "--timeout", "30s"), 75)
		for _, relay := range c.Relays() {
			ct.Check(t, relay.Restart(t.Context()))
		}
		if seen := ct.Must(client.Look(ctx, link))(t); !seen.Unused || seen.FromName != "alice" || seen.Listing.Files() != 2 {
			t.Errorf("before its use, the link shows %+v", seen)
		}
		ct.Must(client.UseLinkFor(ctx, link, baton.ReceiveOptions{Out: taken, Overwrite: true}))(t)
		if seen := ct.Must(client.Look(ctx, link))(t); seen.Unused || seen.FromName != "alice" || seen.Listing.Files() != 2 {
			t.Errorf("after its use, the link shows %+v", seen)
		}
	})
}

// So it is behind a firewall that lets only the record nodes through. The house will then try another machine.
func TestAMachineThatReachesNoRelayLeavesTheLinkUnused(t *testing.T) {
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}})
		source, want := ct.Package(t, 2, 1000, 1)
		link := run(t, c.User("alice"), "send", source, "--to-link", "North").Links[0].Link
		for _, relay := range c.Relays() {
			ct.Check(t, relay.Kill())
		}
		ct.Fails(t, c.User("bob").Run(t.Context(), "receive", link, "--out", t.TempDir(), "--timeout", "5m"), 75)
		for _, relay := range c.Relays() {
			ct.Check(t, relay.Restart(t.Context()))
		}
		ct.Receive(t, c.User("carol"), link, want)
	})
}
