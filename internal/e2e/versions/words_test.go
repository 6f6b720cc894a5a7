package versions

import (
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestAVersionWhoseSuccessorIsCancelledIsNotCalledReplaced(t *testing.T) {
	r := newReel(t, start(t, cluster.Options{Relays: 3}), 4, 1000)
	carol := r.c.User("carol")
	reads := func(user *cluster.User, list string, first string, replaced bool) {
		t.Helper()
		for _, line := range [][]string{{"status", first}, {list}} {
			said := user.Run(t.Context(), line...).Stdout
			if strings.Contains(said, "replaced by") != replaced || !replaced && !strings.Contains(said, "next") {
				t.Errorf("replaced is %t, and %s says:\n%s", replaced, line[0], said)
			}
		}
	}
	first := r.send("--to", "bob,carol").Delivery
	r.render(frame(0))
	second := r.send("--replaces", first, "--to", "bob").Delivery
	reads(r.bob, "inbox", first, true)

	r.run(r.alice, "cancel", second)
	reads(r.alice, "sent", first, false)
	reads(r.bob, "inbox", first, false)
	reads(carol, "inbox", first, true) // who is not named in the second, and learns nothing of it

	r.render(frame(1))
	r.send("--replaces", first)
	reads(r.alice, "sent", first, true)
}

func TestAReceiveSaysOnceThatThereIsALaterVersion(t *testing.T) {
	r, out := newReel(t, start(t, cluster.Options{Relays: 3}), 2, 1000), t.TempDir()
	first := r.send("--to", "bob").Delivery
	r.render(frame(0))
	r.send("--replaces", first)
	for _, flags := range [][]string{{"--out", out, "--only", frame(0)}, {"--out", out, "--only", frame(1)}, {"--out", t.TempDir()}} {
		got := r.run(r.bob, append([]string{"receive", first}, flags...)...)
		ct.Check(t, ct.Want("warnings in "+got.warnings, strings.Count(got.warnings, "not the latest version"), 1))
	}
}
