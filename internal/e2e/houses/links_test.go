package houses

import (
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestALinkIsForTheFirstHomeThatUsesIt(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob"}})
	ctx, alice, north, thief := t.Context(), c.User("alice"), newcomer(t, c), newcomer(t, c)
	source, want := ct.Package(t, 3, 200_000, 1)
	send := []string{"send", source, "--to-link", "North Post", "--to-link", "Zoë's"}
	sent := run(t, alice, send...)
	if again := run(t, alice, send...); len(sent.Links) != 2 || sent.Links[0].Name != "North Post" || fmt.Sprint(again) != fmt.Sprint(sent) {
		t.Fatalf("a send gave %d links, and others when it was run again", len(sent.Links))
	}
	id, link := sent.Delivery, sent.Links[0].Link

	// The wrong person is first.
	ct.Receive(t, thief, link, want)
	refused := north.Run(ctx, "receive", link, "--out", t.TempDir())
	ct.Fails(t, refused, 3, "already used by someone else")
	ct.Fails(t, north.Run(ctx, "status", id), 3)
	if used := run(t, alice, "status", id).of("North Post"); used.Owner != idOf(t, thief) || used.State != "complete" || !used.Link {
		t.Errorf("the sender sees %+v", used)
	}
	run(t, alice, "revoke", id, "--to", "North Post")
	ct.Fails(t, thief.Run(ctx, "receive", link, "--out", t.TempDir()), 3, "revoked")
	reissued := run(t, alice, "add", id, "--to-link", "North Post").Links[0].Link
	if reissued == link || run(t, alice, "add", id, "--to-link", "North Post").Links[0].Link != reissued {
		t.Error("a revoked link is given again, or a good one is replaced")
	}

	// It comes on standard input, as a mail program has wrapped it.
	mail := filepath.Join(t.TempDir(), "mail")
	ct.Check(t, os.WriteFile(mail, []byte(" "+reissued[:70]+"\r\n"+reissued[70:]+"\n"), 0o600))
	piped := *north
	piped.Prefix = []string{"sh", "-c", `exec "$@" < "$0"`, mail}
	got := ct.Receive(t, &piped, "-", want)
	ct.Check(t, north.Run(ctx, "check", id, got.Path).Err())
	lacks(t, "the first owner's status", thief.JSON(ctx, "status", id).Stdout, idOf(t, north), "Zoë")

	// A member uses one under its name, and can't use a revoked one.
	run(t, alice, "revoke", id, "--to-link", "Zoë's")
	ct.Fails(t, c.User("bob").Run(ctx, "receive", sent.Links[1].Link, "--out", t.TempDir()), 3, "revoked")
	ct.Receive(t, c.User("bob"), run(t, alice, "add", id, "--to-link", "Zoë's").Links[0].Link, want)
	if done := run(t, alice, "status", id); done.State != "delivered" || done.of("Zoë's").Member != "bob" || done.of("North Post").Member != "" {
		t.Errorf("the sender sees %+v", done)
	}

	ct.Check(t, alice.Run(ctx, "contact", "add", "North Post", run(t, alice, "status", id).of("North Post").Owner).Err())
	next := run(t, alice, "send", source, "--to", "North Post")
	ct.Receive(t, north, next.Delivery, want)
	ct.Fails(t, north.Run(ctx, "send", source, "--to", alice.ID), 1, "can't send")

	said := refused.Stderr
	for _, args := range [][]string{{"receive", link[:120], "--out", t.TempDir()}, {"receive", link, link}, {"join", link}, {"status", link[:120]}, {"send", link, "--to", "bob"}, {"send", source, "--to", link}, {"send", source, "--to-link", link}, {link}} {
		failed := alice.Run(ctx, args...)
		if said += failed.Stderr; failed.Code == 0 {
			t.Errorf("%.20s took it", args[0])
		}
	}
	for _, node := range c.Nodes() {
		said += node.LogTail(1 << 20)
	}
	lacks(t, "an error or a log", said, link[13:33], link[len(link)-30:], reissued[len(reissued)-30:])
}

func TestAHouseIsAContactOnlyWhenTheSenderSaysSoAndMayJoin(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice"}})
	alice, north := c.User("alice"), newcomer(t, c)
	source, want := ct.Package(t, 0, 1000, 1)
	first := run(t, alice, "send", source, "--to-link", "North Post", "--keep", "0")
	ct.Receive(t, north, first.Links[0].Link, want)
	owner := run(t, alice, "status", first.Delivery).of("North Post").Owner
	run(t, alice, "sent")
	ct.Fails(t, alice.Run(t.Context(), "send", source, "--to", "North Post"), 2, "neither a contact")
	ct.Check(t, alice.Run(t.Context(), "contact", "add", "North Post", owner).Err())
	second := run(t, alice, "send", source, "--to", "North Post")
	ct.Receive(t, north, second.Delivery, want)

	id := idOf(t, north)
	invite := c.Operator().Run(t.Context(), "network", "invite", "--dir", c.Dir, "--user", "North Post Ltd")
	ct.Check(t, invite.Err())
	ct.Check(t, north.Run(t.Context(), "join", strings.TrimSpace(invite.Stdout)).Err())
	if back := run(t, north, "send", source, "--to", alice.ID); idOf(t, north) != id || run(t, alice, "status", back.Delivery).FromMember != "North Post Ltd" {
		t.Error("joining changed its id, or gave it no name")
	}
}

func TestHomesRaceForALinkWhileRecordNodesFail(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 5, Users: []string{"alice"}})
	source, _ := ct.Package(t, 0, 1000, 1)
	send := []string{"send", source}
	for i := range 5 {
		send = append(send, "--to-link", fmt.Sprint("house ", i))
	}
	sent := run(t, c.User("alice"), send...)
	for i, link := range sent.Links {
		homes, codes := []*cluster.User{newcomer(t, c), newcomer(t, c), newcomer(t, c)}, map[int][]string{}
		var racing sync.WaitGroup
		var mu sync.Mutex
		for _, home := range homes {
			racing.Go(func() {
				done := home.Run(t.Context(), "receive", link.Link, "--out", t.TempDir(), "--timeout", stepTimeout.String())
				mu.Lock()
				defer mu.Unlock()
				codes[done.Code] = append(codes[done.Code], home.Home)
			})
		}
		ct.Check(t, c.Records()[i].Kill()) // with four left, any split stops everyone
		racing.Wait()
		ct.Check(t, c.Records()[i].Restart(t.Context()))
		if len(codes[0]) != 1 || len(codes[3]) != 2 {
			t.Fatalf("three homes exited with %v", codes)
		}
		winner := idOf(t, &cluster.User{Binary: c.Binary, Home: codes[0][0]})
		ct.Check(t, ct.Want("the owner", run(t, c.User("alice"), "status", sent.Delivery).of(link.Name).Owner, winner))
	}
}

func TestALinkOutlivesEveryRecordNodeThatItNames(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 5, Users: []string{"alice"}, TimeScale: 20})
	source, want := ct.Package(t, 0, 1000, 1)
	sent, early := run(t, c.User("alice"), "send", source, "--to-link", "early", "--to-link", "late"), newcomer(t, c)
	ct.Receive(t, early, sent.Links[0].Link, want)
	for _, old := range c.Records() {
		ct.Must(c.Replace(t.Context(), old))(t)
		ct.Check(t, old.Kill())
	}
	ct.Fails(t, newcomer(t, c).Run(t.Context(), "receive", sent.Links[0].Link, "--out", t.TempDir(), "--timeout", stepTimeout.String()), 3, "already used")
	ct.Receive(t, newcomer(t, c), sent.Links[1].Link, want)
	ct.Receive(t, early, run(t, c.User("alice"), "send", source, "--to", idOf(t, early)).Delivery, want)
}

func TestALinkIsTakenFromAFile(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob"}})
	ctx, north := t.Context(), newcomer(t, c)
	north.Dir = t.TempDir()
	source, want := ct.Package(t, 3, 200_000, 1)
	sent := run(t, c.User("alice"), "send", source, "--to-link", "North Post", "--to-link", "South Sound")
	link, other := sent.Links[0].Link, sent.Links[1].Link
	const file = "baton-link-north.eml"
	text := "Save this as " + file + ".\n" + strings.Repeat("> "+link[:70]+"\n> "+link[70:]+"\n", 6) + strings.Repeat("This mail is confidential. ", 2000)
	for name, content := range map[string]string{
		file:        "Content-Type: text/plain\nContent-Transfer-Encoding: base64\n\n" + base64.StdEncoding.EncodeToString([]byte(text)),
		"notes.txt": "The link follows tomorrow.", "both.txt": link + "\n" + other, "cut.txt": link[:120], sent.Delivery: other,
	} {
		ct.Check(t, os.WriteFile(filepath.Join(north.Dir, name), []byte(content), 0o600))
	}

	var said string
	fails := func(user *cluster.User, code int, phrase string, args ...string) {
		t.Helper()
		failed := user.Run(ctx, args...)
		ct.Fails(t, failed, code, phrase)
		said += failed.Stderr
	}
	ct.Check(t, north.Run(ctx, "show", file).Err())
	fails(north, 2, "no link in notes.txt", "receive", "notes.txt", "--out", "in")
	fails(north, 2, "several links", "receive", "both.txt", "--out", "in")
	fails(north, 2, "cut short", "receive", "cut.txt", "--out", "in")
	fails(north, 2, "cut short", "show", "cut.txt")
	fails(north, 2, "cut short", "show", link[:120])
	fails(north, 2, `"out" not set`, "receive", link)
	fails(north, 2, "received 2", "receive", link[:70], strings.TrimLeft(link[70:], "-"), "--out", "in")
	fails(north, 2, "not repeated", "receive", link[:13], "-"+link[13:], "--out", "in")
	fails(north, 3, "the name of a file", "receive", "missing.txt", "--out", "in")
	lacks(t, "an error", said, "baton join", link[13:33])

	ct.Receive(t, north, file, want)
	ct.Check(t, north.Run(ctx, "show", file).Err())
	ct.Receive(t, north, sent.Delivery, want) // an id, although a file has that name
	if owner := run(t, c.User("alice"), "status", sent.Delivery).of("South Sound").Owner; owner != "" {
		t.Errorf("the other link belongs to %s", owner)
	}
}
