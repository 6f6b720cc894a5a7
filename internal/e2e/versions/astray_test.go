package versions

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestALinkIsFoundAstrayAfterTheNextVersion(t *testing.T) {
	c := start(t, cluster.Options{Relays: 3})
	begin := func(t *testing.T) (r *reel, stray *cluster.User, first, second string) {
		r = newReel(t, c, 4, 100_000)
		stray = r.newcomer()
		sent := r.send("--to", "bob", "--to-link", "South")
		r.receive(stray, sent.Links[0].Link, t.TempDir())
		r.render(frame(4)) // only added, so that a new link gains no bytes of the first version alone
		return r, stray, sent.Delivery, r.send("--replaces", sent.Delivery).Delivery
	}
	// souths returns the lines of that name, each as its state and the newest version that it has signed for.
	souths := func(r *reel, delivery string, versions ...string) string {
		var lines []string
		for _, line := range r.status(delivery).Recipients {
			if line.Name == "South" {
				lines = append(lines, fmt.Sprint(line.State, 1+slices.Index(versions, line.Latest)))
			}
		}
		slices.Sort(lines)
		return fmt.Sprint(lines)
	}

	t.Run("and revoked in the first", func(t *testing.T) {
		r, stray, first, second := begin(t)
		r.says(r.run(r.alice, "revoke", first, "--to", "South"), "revoked in the later version")
		ct.Fails(t, r.try(stray, "receive", second, "--out", t.TempDir()), 3, "revoked")
		r.receive(r.bob, second, t.TempDir())
	})
	t.Run("and replaced in the second", func(t *testing.T) {
		r, _, first, second := begin(t)
		r.run(r.alice, "revoke", second, "--to", "South")
		link := r.run(r.alice, "add", second, "--to-link", "South").Links[0].Link
		ct.Check(t, ct.Want("South in the second", souths(r, second, first, second), "[revoked1 waiting0]"))
		r.receive(r.newcomer(), link, t.TempDir())
		ct.Check(t, errors.Join(
			ct.Want("South in the second", souths(r, second, first, second), "[complete2 revoked1]"),
			ct.Want("South in the first", souths(r, first, first, second), "[complete1]")))
	})
}
