package houses

import (
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

type issue struct {
	Delivery string
	Links    []baton.Link
}

func issued(t *testing.T, user *cluster.User, args ...string) issue {
	t.Helper()
	return ct.Must(cluster.Last[issue](user.JSON(t.Context(), args...)))(t)
}

func TestALinkLapsesUnlessItIsUsed(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice"}})
		ctx, alice, north, south := t.Context(), c.User("alice"), newcomer(t, c), newcomer(t, c)
		source, want := ct.Package(t, 0, 1000, 1)
		ct.Fails(t, alice.Run(ctx, "send", source, "--to", "alice", "--link-expires", "1h"), 2, "--to-link")
		send := []string{"send", source, "--to-link", "North", "--keep", "0"}
		sent := issued(t, alice, append(send, "--link-expires", "1h")...)
		id, link := sent.Delivery, sent.Links[0]
		if left := time.Until(link.Lapses); left < 50*time.Minute || left > 61*time.Minute {
			t.Errorf("the link lapses in %v", left)
		}
		has(t, "the message", link.Message, "Use it before")
		has(t, "a look", north.Run(ctx, "show", link.Secret).Stdout, "lapses")
		ct.Fails(t, alice.Run(ctx, send...), 2, "it was sent with --link-expires 1h")
		ct.Fails(t, alice.Run(ctx, "add", id, "--to-link", "North", "--link-expires", "2h"), 2, "issued already")
		ct.Fails(t, alice.Run(ctx, "add", id, "--to-link", "North", "--link-passphrase"), 2, "issued already")

		late := issued(t, alice, "add", id, "--to-link", "South", "--link-expires", "1s").Links[0]
		ct.Receive(t, north, link.Secret, want)
		time.Sleep(time.Until(late.Lapses))
		ct.Eventually(t, stepTimeout, func() error {
			return ct.Want("the sender is told", strings.Contains(alice.Run(ctx, "status", id).Stdout, "link has lapsed"), true)
		})
		ct.Fails(t, south.Run(ctx, "show", late.Secret), 3, "lapsed")
		refused := south.Run(ctx, "receive", late.Secret, "--out", t.TempDir())
		ct.Fails(t, refused, 3, "lapsed", "tell the sender")
		lacks(t, "the advice for a link that nobody has used", refused.Stderr, "was not you")
		ct.Fails(t, alice.Run(ctx, "status", id, "--wait", "--timeout", "5s"), 75, "the link for South has lapsed")

		// All others have signed, and nothing is kept, so the order of the two edits matters.
		fresh := issued(t, alice, "add", id, "--to-link", "South").Links[0]
		ct.Check(t, ct.Want("the new link never lapses", fresh.Lapses.IsZero(), true))
		ct.Fails(t, south.Run(ctx, "show", late.Secret), 3, "revoked")
		ct.Receive(t, south, fresh.Secret, want)
		ct.Check(t, ct.Want("the state", run(t, alice, "status", id).State, "delivered"))
	})
}

// Just after a handoff each record node has only its own timestamp, so its own copy of the record gives the link no date.
func TestALinkLapsesRightAfterTheHandoff(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice"}})
	ctx, alice := t.Context(), c.User("alice")
	source, _ := ct.Package(t, 0, 1000, 1)
	var send []string
	var link []baton.Link
	for term := 2 * time.Second; len(link) == 0; term *= 2 { // on a starved machine a link may lapse before it is printed
		send = []string{"send", source, "--to-link", "North", "--link-expires", term.String()}
		link = issued(t, alice, append(send, "--again")...).Links
	}
	house := ct.Must(baton.VisitContext(ctx, t.TempDir(), link[0].Secret))(t)
	defer house.Close()
	time.Sleep(time.Until(link[0].Lapses))
	if _, err := house.UseLink(ctx, link[0].Secret); err == nil || !strings.Contains(err.Error(), "lapsed") { // with no look, which would fetch the timestamps
		t.Fatalf("a late claim gives %v", err)
	}
	ct.Eventually(t, stepTimeout, func() error {
		again := alice.Run(ctx, send...)
		return ct.Want("a rerun warns, and shows no link", strings.Contains(again.Stderr, "has lapsed") && !baton.IsLink(again.Stdout), true)
	})
}

func TestALinkWithAPassphraseIsNothingAlone(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice"}})
	ctx, alice, north := t.Context(), c.User("alice"), newcomer(t, c)
	source, _ := ct.Package(t, 0, 1000, 1)
	const flag = "--link-passphrase-file"
	send := []string{"send", source, "--to-link", "North", "--to-link", "South", "--title", "Secret reel"}
	sent := issued(t, alice, append(send, "--link-passphrase")...)
	id, link, other := sent.Delivery, sent.Links[0], sent.Links[1]
	lacks(t, "the message", link.Message, link.Passphrase, "Secret reel")
	ct.Fails(t, alice.Run(ctx, send...), 2, "it was sent with --link-passphrase")
	has(t, "a rerun", alice.Run(ctx, append(send, "--link-passphrase")...).Stdout, link.Passphrase, other.Passphrase)

	again := issued(t, alice, "add", id, "--to-link", "North").Links[0] // which must give no twin without a passphrase
	ct.Check(t, ct.Want("the passphrase that is shown again", again.Passphrase, link.Passphrase))
	for _, secret := range []string{link.Secret, again.Secret} {
		ct.Fails(t, north.Run(ctx, "show", secret), 2, "passphrase", flag)
	}
	ct.Fails(t, north.Run(ctx, "receive", link.Secret, "--out", t.TempDir(), flag, saved(t, other.Passphrase)), 2, "not this link's passphrase")
	right := saved(t, link.Passphrase+"\r\n")
	ct.Check(t, ct.Want("the title", look(t, north, link.Secret, flag, right).Title, "Secret reel"))
	run(t, north, "receive", saved(t, link.Message), "--out", t.TempDir(), flag, right)
	ct.Check(t, ct.Want("North", run(t, alice, "status", id).of("North").State, "complete"))

	run(t, alice, "revoke", id, "--to", "South")
	fresh := issued(t, alice, "add", id, "--to-link", "South", "--link-passphrase").Links[0]
	ct.Fails(t, north.Run(ctx, "show", fresh.Secret, flag, saved(t, other.Passphrase)), 2, "not this link's passphrase")
	look(t, north, fresh.Secret, flag, saved(t, fresh.Passphrase))
}

func TestALinkComesWithAMessageToForward(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice"}})
	ctx, alice := t.Context(), c.User("alice")
	source, want := ct.Package(t, 0, 1000, 1)
	send := []string{"send", source, "--to-link", "North", "--to-link", "South", "--title", "Reel 1"}
	state := func(node *cluster.Node, url string) {
		ct.Check(t, c.Operator().Run(ctx, "record", "set", "--dir", node.Dir, "--program-url", url).Err())
		ct.Check(t, node.Restart(ctx))
	}
	ct.Fails(t, c.Operator().Run(ctx, "record", "set", "--dir", c.Records()[0].Dir, "--program-url", "http://example.org"), 2, "https://")
	state(c.Records()[0], "https://wrong.example.org")
	has(t, "the message on one node's word", issued(t, alice, send...).Links[0].Message, "alice has sent you \"Reel 1\"", "ask the sender", "double-click")
	for _, node := range c.Records()[1:] {
		state(node, "https://example.org/baton")
	}
	var links []baton.Link
	ct.Eventually(t, stepTimeout, func() error { // the nodes have just started
		links = issued(t, alice, send...).Links
		return ct.Want("the message has the address", strings.Contains(links[0].Message, "https://example.org/baton\n"), true)
	})

	text := alice.Run(ctx, send...).Stdout
	if strings.Count(text, "baton-link-") != 2 || strings.Count(text, "baton ui") != 1 || !strings.HasSuffix(text, "\n\nSouth\n"+links[1].Secret+"\n") {
		t.Errorf("a script would not find each link once, under its name:\n%s", text)
	}
	ct.Receive(t, newcomer(t, c), saved(t, links[0].Message), want)
}
