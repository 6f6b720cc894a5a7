package houses

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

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
	send := []string{"send", source, "--to-link", "North", "--to-link", "South", "--title", "Reel 1", "--note", "Under embargo"}
	sent := run(t, alice, send...)
	id, link := sent.Delivery, sent.Links[0].Link
	if len(link) > 300 {
		t.Errorf("the link has %d characters", len(link))
	}
	unused := func(when string) {
		t.Helper()
		ct.Check(t, ct.Want("the link "+when, run(t, alice, "status", id).of("North").Owner+run(t, alice, "status", id).of("North").State, "waiting"))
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
	for _, flags := range [][]string{{"--out", filepath.Join(file, "in")}, {"--out", taken}, {"--out", filepath.Dir(backdated(t, otherCut))}, {"--out", t.TempDir(), "--mhl", filepath.Join(file, "list")}} {
		ct.Fails(t, other.Run(ctx, append([]string{"receive", link}, flags...)...), 5, "not used up the link")
	}
	ct.Fails(t, other.Run(ctx, "receive", link, "--out", t.TempDir(), "--only", "no-such-file"), 2)
	unused("after tries that failed")

	// The text that `send` prints is quoted in a reply, and saved by Notepad.
	printed := alice.Run(ctx, send...).Stdout
	ct.Fails(t, north.Run(ctx, "receive", saved(t, printed), "--out", t.TempDir()), 2, "two different links")
	forwarded, _, _ := strings.Cut(printed, "--- For South")
	if !strings.Contains(forwarded, "\nbaton receive --out . "+link+"\n") || !strings.Contains(forwarded, "Reel 1") {
		t.Errorf("the text to forward is:\n%s", forwarded)
	}
	mail := "Alice wrote:\r\n> " + strings.ReplaceAll(strings.Replace(forwarded, link, link[:70]+"\n"+link[70:], 1), "\n", "\r\n> ")
	ct.Receive(t, north, saved(t, ct.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(mail))(t)), want)
	ct.Fails(t, north.Run(ctx, "show", file), 2, "no link in")

	ct.Check(t, ct.Want("what its owner sees", look(t, north, link), seen))
	ct.Fails(t, other.Run(ctx, "show", link), 3, "already used", "tell the sender")
	run(t, alice, "revoke", id, "--to", "North,South")
	ct.Fails(t, north.Run(ctx, "show", link), 3, "revoked")
	ct.Fails(t, other.Run(ctx, "show", sent.Links[1].Link), 3, "revoked")
}

func TestALinkLapsesUnlessItIsUsed(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice"}})
	ctx, alice, north, south := t.Context(), c.User("alice"), newcomer(t, c), newcomer(t, c)
	source, want := ct.Package(t, 0, 1000, 1)
	sent := run(t, alice, "send", source, "--to-link", "North", "--link-expires", "1h", "--keep", "0")
	id := sent.Delivery
	if text := north.Run(ctx, "show", sent.Links[0].Link).Stdout; !strings.Contains(text, "lapses") {
		t.Errorf("a look shows:\n%s", text)
	}
	ct.Fails(t, alice.Run(ctx, "add", id, "--to-link", "North", "--link-expires", "2h"), 2, "issued already")
	late := run(t, alice, "add", id, "--to-link", "South", "--link-expires", "1s").Links[0].Link
	ct.Receive(t, north, sent.Links[0].Link, want)
	ct.Eventually(t, patience, func() error {
		return ct.Want("the sender is told", strings.Contains(alice.Run(ctx, "status", id).Stdout, "link has lapsed"), true)
	})
	time.Sleep(time.Second) // the sender knows the nodes' time only to a round trip
	ct.Fails(t, south.Run(ctx, "show", late), 3, "lapsed")
	ct.Fails(t, south.Run(ctx, "receive", late, "--out", t.TempDir()), 3, "lapsed")

	// All others have signed, and nothing is kept, so the order of the two edits matters.
	fresh := run(t, alice, "add", id, "--to-link", "South").Links[0].Link
	ct.Fails(t, south.Run(ctx, "show", late), 3, "revoked")
	ct.Receive(t, south, fresh, want)
	ct.Check(t, ct.Want("the state", run(t, alice, "status", id).State, "delivered"))
}

func TestALinkWithAPassphraseIsNothingAlone(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice"}})
	ctx, alice, north := t.Context(), c.User("alice"), newcomer(t, c)
	source, want := ct.Package(t, 0, 1000, 1)
	const flag = "--link-passphrase-file"
	right, wrong := saved(t, alice.Run(ctx, "passphrase").Stdout), saved(t, alice.Run(ctx, "passphrase").Stdout)
	send := []string{"send", source, "--to-link", "North", "--title", "Secret reel"}
	ct.Fails(t, alice.Run(ctx, append(send, flag, saved(t, "Password123!"))...), 2, "too easy", "baton passphrase")
	ct.Check(t, ct.Want("what a refused send leaves", len(ct.Must(alice.Sent(ctx))(t)), 0))
	sent := run(t, alice, append(send, flag, right)...)
	id, link := sent.Delivery, sent.Links[0].Link
	if again := run(t, alice, "add", id, "--to-link", "North", flag, right).Links[0].Link; again != link || len(link) > 300 {
		t.Errorf("the link has %d characters, or is another when it is shown again", len(link))
	}
	_, text, _ := strings.Cut(alice.Run(ctx, append(send, flag, right)...).Stdout, "--- For North")
	lacks(t, "the text to forward", text, "Secret reel", "master", id[:8])
	ct.Fails(t, alice.Run(ctx, send...), 2, "passphrase")
	ct.Fails(t, alice.Run(ctx, "add", id, "--to-link", "North"), 2, "passphrase")
	ct.Fails(t, alice.Run(ctx, "add", id, "--to-link", "North", flag, wrong), 2, "passphrase")

	for _, command := range [][]string{{"show", link}, {"receive", link, "--out", t.TempDir()}} {
		ct.Fails(t, north.Run(ctx, command...), 2, "needs a passphrase", flag)
		ct.Fails(t, north.Run(ctx, append(command, flag, wrong)...), 2, "passphrase is wrong")
	}
	ct.Check(t, ct.Want("the title", look(t, north, link, flag, right).Title, "Secret reel"))
	ct.Receive(t, north, link, want, flag, right)
}

func TestOneHomeTakesLinksFromSeveralNetworks(t *testing.T) {
	t.Parallel()
	options := cluster.Options{Relays: 3, Records: 1, Users: []string{"alice"}}
	first := ct.Start(t, options)
	options.Binary, options.Dir = first.Binary, t.TempDir()
	second := ct.Must(cluster.Start(t.Context(), options))(t) // a test waits for room only once
	defer func() { ct.Check(t, second.Stop()) }()
	ctx, house := t.Context(), newcomer(t, first)
	var ids, paths []string
	for seed, c := range []*cluster.Cluster{first, second} {
		source, want := ct.Package(t, 2, 1000, uint64(seed))
		sent := run(t, c.User("alice"), "send", source, "--to-link", "North")
		ids, paths = append(ids, look(t, house, sent.Links[0].Link).Delivery), append(paths, ct.Receive(t, house, sent.Links[0].Link, want).Path)
		ct.Check(t, ct.Want("the owner", run(t, c.User("alice"), "status", sent.Delivery).of("North").Owner, idOf(t, house)))
	}
	source, want := ct.Package(t, 0, 1000, 2)
	byID := run(t, second.User("alice"), "send", source, "--to", idOf(t, house)).Delivery
	ct.Check(t, house.Run(ctx, "show", byID).Err())
	run(t, first.User("alice"), "send", source, "--to", idOf(t, house))
	ingest := t.TempDir()
	ct.Check(t, house.Run(ctx, "watch", "--once", "--from", first.User("alice").ID+","+second.User("alice").ID, "--out", ingest).Err())
	watched := ct.Must(filepath.Glob(filepath.Join(ingest, "*", "master")))(t)
	ct.Check(t, ct.Want("what a watch has fetched", len(watched), 2))
	ct.Check(t, errors.Join(want.Check(watched[0]), want.Check(watched[1])))
	has := func(home *cluster.User) {
		t.Helper()
		inbox := home.JSON(ctx, "inbox").Stdout
		for i, id := range ids {
			ct.Check(t, home.Run(ctx, "check", id[:6], paths[i]).Err())
			ct.Check(t, ct.Want("in the inbox", strings.Contains(inbox, id) && strings.Contains(inbox, byID), true))
		}
	}
	has(house)

	// It joins the network that it met last, and moves to another computer.
	ct.Check(t, house.Run(ctx, "join", strings.TrimSpace(second.Operator().Run(ctx, "network", "invite", "--dir", second.Dir, "--user", "North").Stdout)).Err())
	run(t, house, "send", source, "--to", second.User("alice").ID)
	backup, moved := filepath.Join(t.TempDir(), "backup"), newcomer(t, first)
	house.Prefix = []string{"env", "BATON_PASSPHRASE_FILE=" + saved(t, "plum harbor violet")}
	moved.Prefix = house.Prefix
	ct.Check(t, house.Run(ctx, "key", "backup", "--out", backup).Err())
	ct.Check(t, moved.Run(ctx, "key", "restore", backup).Err())
	has(moved)

	ct.Check(t, first.Records()[0].Kill())
	if inbox := moved.Run(ctx, "inbox"); inbox.Code != 0 || !strings.Contains(inbox.Stderr, "left out") || !strings.Contains(inbox.Stdout, ids[1][:8]) {
		t.Errorf("with one network gone, the inbox exits %d:\n%s%s", inbox.Code, inbox.Stdout, inbox.Stderr)
	}
}
