package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

// Old relays don't exist for a delivery of format 3, but they hold all that this one borrows.
func TestAVersionOfFormat3BorrowsFromOldRelays(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Binary: buildRelease(t, format2Updates), Relays: 3, Records: 1, Users: []string{"alice", "bob", "carol"}})
	l := &legacy{Cluster: c, t: t, alice: c.User("alice"), bob: c.User("bob")}
	old, first := c.Relays(), l.send(4e6, "bob")

	l.Install(ct.Binary(t))
	ct.Check(t, l.Upgrade(t.Context(), c.Records()...))
	upgraded := ct.Must(c.AddRelays(t.Context(), 3))(t)
	l.run(l.Operator(), "network", "change", "--dir", l.Dir, "--format", "3")
	l.run(l.Operator(), "record", "approve", "--dir", c.Records()[0].Dir, filepath.Join(l.Dir, "next.json"))
	l.awaitNetwork(3, 3)

	ct.Check(t, os.WriteFile(filepath.Join(first.path, "notes"), []byte("the second take"), 0o644))
	sent := ct.Must(cluster.Last[baton.Handoff](l.run(l.alice, "send", first.path, "--replaces", first.id, "--to", "bob,carol")))(t)
	second := parcel{id: sent.Delivery.String(), manifest: ct.Must(sample.Describe(first.path))(t)}
	ct.Check(t, errors.Join(ct.Want("its lender", sent.BorrowsFrom.String(), first.id), ct.Want("its format", l.formatOf(second), 3),
		ct.Want("its files on old relays", len(l.lotFiles(second, "*", old)), 0), ct.Want("its lender's on new ones", len(l.lotFiles(first, "*", upgraded)), 0)))
	for _, user := range []*cluster.User{l.alice, c.User("carol")} {
		ct.Eventually(t, stepTimeout, func() error { // a holder that answers late is no copy
			held, err := user.Custody(t.Context(), second.id)
			if held.Verdict == "lost" {
				t.Fatalf("the version is called lost: %+v", held)
			}
			return errors.Join(err, ct.Want("the verdict", held.Verdict, "safe"))
		})
	}
	ct.Receive(t, c.User("carol"), second.id, second.manifest)
}
