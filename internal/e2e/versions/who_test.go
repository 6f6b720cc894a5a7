package versions

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestEveryViewSaysWhoHasWhichVersion(t *testing.T) {
	r := newReel(t, start(t, cluster.Options{Relays: 3}), 40, 20_000)
	carol, thief, north := r.c.User("carol"), r.newcomer(), r.newcomer()
	sent := r.send("--to", "bob,carol", "--to-link", "North")
	first := sent.Delivery
	r.receive(thief, sent.Links[0].Link, t.TempDir())
	r.run(r.alice, "revoke", first, "--to", "North")
	r.run(r.alice, "add", first, "--to-link", "North")
	r.receive(carol, first, t.TempDir())
	r.recut()
	sent = r.send("--replaces", first)
	second := sent.Delivery
	r.says(sent, "North has not used its link")
	looked := r.run(north, "show", sent.Links[0].Link)
	ct.Check(t, ct.Want("the size that the link shows", looked.Bytes, 40*r.frameBytes))
	r.receive(north, sent.Links[0].Link, t.TempDir())
	r.receive(r.bob, second, t.TempDir())
	ct.Fails(t, r.try(thief, "receive", second, "--out", t.TempDir()), 3)

	numbers := strings.NewReplacer(first, "1", second, "2")
	for delivery, want := range map[string][]string{
		first:  {"{bob waiting 2}", "{carol complete 1}", "{North complete 1}", "{North waiting 2}"},
		second: {"{bob complete 2}", "{carol waiting 1}", "{North complete 2}"},
	} {
		got := numbers.Replace(fmt.Sprint(r.status(delivery).Recipients))
		r.says(result{warnings: got}, want...)
		page := filepath.Join(t.TempDir(), "report.html")
		r.run(r.alice, "report", delivery, "--out", page)
		text := string(ct.Must(os.ReadFile(page))(t))
		_, versions, _ := strings.Cut(numbers.Replace(text), "Who has which version")
		one, two, _ := strings.Cut(strings.Split(versions, "</table>")[0], "<code>2</code>")
		r.says(result{warnings: one}, "carol", "North (revoked")
		r.says(result{warnings: two}, "bob", "North")
		ct.Check(t, ct.Want("others with the second version", strings.Contains(two, "carol") || strings.Contains(two, "revoked"), false))
		ct.Check(t, ct.Want("marked as replaced", strings.Contains(text, "Replaced."), delivery == first))

		r.run(r.alice, "report", delivery, "--for", "bob", "--out", page)
		ct.Check(t, ct.Want("bob's report names others", strings.Contains(string(ct.Must(os.ReadFile(page))(t)), "North"), false))
	}
	unsigned := ct.Must(cluster.Lines[result](r.try(r.alice, "sent", "--unsigned")))(t)
	ct.Check(t, ct.Want("who has yet to sign", numbers.Replace(fmt.Sprint(len(unsigned), unsigned[0].Delivery, unsigned[0].Recipients)), "12[{carol waiting 1}]"))
	ct.Fails(t, r.try(r.alice, "status", first, "--wait"), 1, "is replaced by")
	r.says(result{warnings: r.try(r.alice, "watch", "--sent", "--once").Stdout}, `"event":"replaced"`, `"replaced_by":"`+second)
	r.says(r.run(r.alice, "revoke", first, "--to", "bob"), "still a recipient of the later version")
}

func TestAWatchFetchesOnlyTheLatestVersion(t *testing.T) {
	r, out := newReel(t, start(t, cluster.Options{Relays: 3}), 40, 20_000), t.TempDir()
	first := r.send("--to", "bob").Delivery
	r.recut()
	second := r.send("--replaces", first).Delivery
	run := r.try(r.bob, "watch", "--from", "alice", "--out", out, "--once")
	ct.Check(t, run.Err())
	r.says(result{warnings: run.Stdout}, `"event":"replaced"`, `"replaces":"`+first)
	ct.Check(t, ct.Want("states", r.status(first).State+" "+r.status(second).State, "in_custody delivered"))
}
