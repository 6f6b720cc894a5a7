package houses

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func has(t *testing.T, what, text string, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			t.Errorf("%s lacks %q:\n%.3000s", what, phrase, text)
		}
	}
}

func TestASenderSeesWhatItSent(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob"}})
		ctx, alice, bob := t.Context(), c.User("alice"), c.User("bob")
		source := treetest.Write(t, filepath.Join(t.TempDir(), "reel"), treetest.Files{"notes/a&b.txt": "first", "left-out.tmp": "x"})
		id := run(t, alice, "send", source, "--to", "bob", "--keep", "0", "--note", "Embargo", "--exclude", "*.tmp").Delivery
		ct.Check(t, os.RemoveAll(source))
		report := func(user *cluster.User) string {
			file := filepath.Join(t.TempDir(), "report.html")
			run(t, user, "report", id, "--out", file)
			return string(ct.Must(os.ReadFile(file))(t))
		}
		lacks(t, "the report of one who has not received it", report(bob), "b.txt")
		ct.Must(bob.Receive(ctx, id, t.TempDir()))(t)
		ct.AwaitRelease(t, alice, id)

		shown := alice.Run(ctx, "show", id).Stdout
		has(t, "the sender's list", shown, "notes/a&b.txt", "Embargo")
		lacks(t, "the sender's list", shown, "left-out")
		for _, user := range []*cluster.User{alice, bob} {
			has(t, "a report", report(user), "in 1 file", "notes/a&amp;b.txt", "not part of the proof")
		}

		ct.Check(t, os.RemoveAll(filepath.Join(alice.Home, "work", "received")))
		ct.Fails(t, alice.Run(ctx, "show", id), 5, "no list of the files", "the home that sent it")
		lacks(t, "a report without the list", report(alice), "b.txt", "listed below")
	})
}
