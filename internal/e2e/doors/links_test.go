package doors

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

func TestAReceiptSaysThatItCameFromABrowser(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 4, Page: true})
	alice, dir := c.User("alice"), t.TempDir()
	path, manifest := ct.Package(t, 5, 3e6, 1)
	sending := []string{"send", path, "--to-link", "North", "--to-link", "South"}
	ct.Fails(t, alice.Run(t.Context(), "send", path, "--to", "bob", "--browser"), 2, "--to-link")
	ct.Fails(t, alice.Run(t.Context(), append(sending, "--browser", "--keep", "23h")...), 2, "--keep 1d")
	ct.Fails(t, alice.Run(t.Context(), append(sending, "--browser-page", "http://files.example.com")...), 2, "https://")
	sent := issue(t, alice, append(sending, "--browser")...)
	takesTheDay := func() {
		ct.Fails(t, alice.Run(t.Context(), "expire", sent.Delivery, "--keep", "23h"), 2, "a browser can't sync")
	}
	takesTheDay()
	north := sent.link(t, "North")
	if !strings.HasPrefix(north.Secret, c.Page+"#") || north.Page != c.Page || issue(t, alice, append(sending, "--browser")...).link(t, "North") != north {
		t.Errorf("the link is %s, or a rerun has another", north.Secret)
	}
	ct.Fails(t, alice.Run(t.Context(), sending...), 2, "--browser")
	ct.Fails(t, alice.Run(t.Context(), "add", sent.Delivery, "--to-link", "North", "--browser-page", ownPage), 2, "other terms", "--browser-page "+ownPage)

	west := issue(t, alice, "add", sent.Delivery, "--to-link", "West", "--browser-page", "https://Files.example.com", "--link-passphrase").link(t, "West")
	phrase := filepath.Join(dir, "phrase")
	ct.Check(t, os.WriteFile(phrase, []byte(west.Passphrase), 0o600))
	ct.Receive(t, browser(t), west.Secret, manifest, "--link-passphrase-file", phrase)
	ct.Receive(t, browser(t), north.Secret, manifest)
	ct.Receive(t, stranger(t, c), sent.link(t, "South").Secret, manifest)
	for name, want := range map[string]baton.Recipient{"North": {Page: c.Page, Browser: true}, "South": {Page: c.Page}, "West": {Page: ownPage, Browser: true}} {
		if got := house(t, alice, sent.Delivery, name); got.Page != want.Page || got.Browser != want.Browser || got.Standing != baton.Complete {
			t.Errorf("%s is %+v", name, got)
		}
	}

	takesTheDay()
	shown := []string{"used in a browser at " + c.Page, "used in a browser at " + ownPage, "not that they were synced"}
	says(t, "the status", succeed(t, alice, "status", sent.Delivery).Stdout, shown...)
	proof := filepath.Join(dir, "proof")
	succeed(t, alice, "proof", sent.Delivery, "--out", proof)
	says(t, "the proof", succeed(t, stranger(t, c), "verify", proof, "--network", c.NetworkFile).Stdout, shown...)
	succeed(t, alice, "report", sent.Delivery, "--out", filepath.Join(dir, "report.html"))
	for name, phrases := range map[string][]string{
		"report.html": {"It was used in a browser, and the link was issued for the page at " + ownPage, "and was used in the program"},
		"report.csv":  {",true," + ownPage, ",false," + c.Page},
	} {
		says(t, name, string(ct.Must(os.ReadFile(filepath.Join(dir, name)))(t)), phrases...)
	}
	signed := map[string]bool{}
	_, err := ct.Client(t, alice).Wait(t.Context(), sent.Delivery, baton.WaitOptions{Hooks: baton.Hooks{Func: func(_ context.Context, e baton.Event) error {
		if e.Kind == baton.EventSigned {
			signed[e.Recipient.Name] = e.Recipient.Browser && strings.HasSuffix(e.Text, "in a browser")
		}
		return nil
	}}})
	if err != nil || !signed["North"] || signed["South"] || len(signed) != 3 {
		t.Errorf("the events are %v, %v", signed, err)
	}
}

// correct adds a small file, so that a patch would save most of the upload.
func correct(t *testing.T, path, name string) sample.Manifest {
	t.Helper()
	ct.Check(t, os.WriteFile(filepath.Join(path, name), []byte(name), 0o644))
	return ct.Must(sample.Describe(path))(t)
}

func TestACorrectionGivesEachHouseOnlyItsOwnPage(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 4, Page: true})
	alice, tab, program := c.User("alice"), browser(t), stranger(t, c)
	path, manifest := ct.Package(t, 5, 6e6, 2)
	first := issue(t, alice, "send", path, "--to-link", "North", "--to-link", "South", "--to-link", "Gone", "--browser")
	issue(t, alice, "add", first.Delivery, "--to-link", "West", "--browser-page", ownPage)
	issue(t, alice, "add", first.Delivery, "--to-link", "Plain")
	ct.Receive(t, tab, first.link(t, "North").Secret, manifest)
	ct.Receive(t, program, first.link(t, "South").Secret, manifest)
	ct.Receive(t, browser(t), first.link(t, "Gone").Secret, manifest)
	succeed(t, alice, "revoke", first.Delivery, "--to", "Gone")

	manifest = correct(t, path, "second.txt")
	second := issue(t, alice, "send", path, "--replaces", first.Delivery)
	says(t, "the send", second.warnings, "a browser can save only a whole version")
	if len(second.Links) != 3 || second.link(t, "North").Page != c.Page || second.link(t, "West").Page != ownPage || !strings.HasPrefix(second.link(t, "Plain").Secret, "baton-link-") {
		t.Fatalf("the links are %+v", second.Links)
	}
	ct.Receive(t, tab, second.link(t, "North").Secret, manifest)
	ct.Receive(t, program, second.Delivery, manifest)

	says(t, "a revocation in the first version", succeed(t, alice, "revoke", first.Delivery, "--to", "North").Stderr, "still for", "North")

	correct(t, path, "third.txt")
	third := issue(t, alice, "send", path, "--replaces", second.Delivery, "--browser=false")
	if len(third.Links) != 2 || third.link(t, "West").Page != "" {
		t.Errorf("the links are %+v", third.Links)
	}
	ct.Fails(t, alice.Run(t.Context(), "add", third.Delivery, "--to-link", "Late", "--browser"), 2, "a browser can't save")
}

func TestAFormerDeputysBrowserIsNotCarriedOver(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 4, Page: true, Users: []string{"alice", "bob", "dana"}})
	alice := c.User("alice")
	path, manifest := ct.Package(t, 2, 1e6, 3)
	succeed(t, alice, "deputy", "add", "dana")
	sent := issue(t, alice, "send", path, "--to", "bob")
	ct.Receive(t, browser(t), issue(t, c.User("dana"), "add", sent.Delivery, "--to-link", "Hers", "--browser-page", ownPage).link(t, "Hers").Secret, manifest)
	if hers := house(t, alice, sent.Delivery, "Hers"); !hers.Browser || hers.Page != ownPage || hers.AddedBy.ID.String() != c.User("dana").ID {
		t.Errorf("the deputy's link is %+v", hers)
	}
	succeed(t, alice, "deputy", "remove", "dana")
	correct(t, path, "second.txt")
	ct.Fails(t, alice.Run(t.Context(), "send", path, "--replaces", sent.Delivery), 2, "former deputy", "Hers")
}

func TestBehindAReverseProxy(t *testing.T) {
	t.Parallel()
	c, g, trust := behindProxy(t, cluster.Options{Relays: 9, Users: []string{"alice", "bob", "carol"}})
	alice := c.User("alice")
	path, manifest := ct.Package(t, 7, 12e6, 4)
	sending := []string{"send", path, "--to-any", "Post=bob,carol", "--to-link", "North", "--to-link", "Gone", "--browser-page", ownPage, "--regions"}
	ct.Fails(t, alice.Run(t.Context(), append(sending, "asia")...), 2, "none that takes browsers is within the delivery's restriction")
	sent := issue(t, alice, append(sending, "europe")...)

	gone := browser(t, trust)
	succeed(t, gone, "show", sent.link(t, "Gone").Secret)
	succeed(t, alice, "revoke", sent.Delivery, "--to", "Gone")
	ct.Fails(t, gone.Run(t.Context(), "receive", sent.link(t, "Gone").Secret, "--out", t.TempDir()), 3, "revoked")

	north := browser(t, trust)
	succeed(t, north, "show", sent.link(t, "North").Secret)
	ct.Check(t, c.Relays()[1].Kill()) // two of the three in Europe
	ct.Check(t, c.Relays()[4].Pause())
	g.process.Kill()
	out := t.TempDir()
	receiving := north.Start(t.Context(), "receive", sent.link(t, "North").Secret, "--out", out, "--timeout", "5m")
	g.start(t)
	ct.Check(t, receiving.Wait().Err())
	ct.Check(t, manifest.Check(filepath.Join(out, filepath.Base(path))))

	ct.Receive(t, c.User("carol"), sent.Delivery, manifest)
	if !house(t, alice, sent.Delivery, "North").Browser || house(t, alice, sent.Delivery, "Post").Browser {
		t.Error("the wrong house is said to be a browser")
	}
	ct.Check(t, ct.Want("the delivery's state", ct.Must(alice.Status(t.Context(), sent.Delivery))(t).State, "delivered"))
}
