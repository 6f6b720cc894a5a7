package upgrade

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// The release widened a correction without its lender, and its record nodes refuse to widen a lender that has ended.
func TestAReleasesLoansAreWidenedAndExpireAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	old, latest := buildRelease(t, format2Versions), ct.Binary(t)
	c := ct.Start(t, cluster.Options{Binary: old, Relays: 4, Records: 4, Users: []string{"alice", "bob"}, TimeScale: 10})
	alice := *c.User("alice")
	sendTwoVersions := func() (v1, v2 string) {
		reel := t.TempDir()
		send := func(file string, bytes int, flags ...string) baton.Handoff {
			data := make([]byte, bytes)
			rand.Read(data)
			ct.Check(t, os.WriteFile(filepath.Join(reel, file), data, 0o644))
			return ct.Must(cluster.Last[baton.Handoff](alice.JSON(t.Context(), append([]string{"send", reel}, flags...)...)))(t)
		}
		first := send("film", 4e6, "--to", "bob", "--volunteers", ct.Volunteers(t, 0, 1, 2)).Delivery
		second := send("notes", 10, "--replaces", first.String())
		ct.Check(t, ct.Want("its lender", second.BorrowsFrom, first))
		return first.String(), second.Delivery.String()
	}
	status := func(id string) (baton.Status, error) {
		return cluster.Last[baton.Status](alice.JSON(t.Context(), "status", id))
	}
	cancelled, widened := sendTwoVersions()
	expiring, _ := sendTwoVersions()
	widen := []string{"widen", widened, "--volunteers", ct.Volunteers(t, 3)}
	ct.Check(t, alice.Run(t.Context(), "cancel", cancelled).Err())
	ct.Check(t, alice.Run(t.Context(), widen...).Err())

	alice.Binary = latest
	ct.Fails(t, alice.Run(t.Context(), widen...), 1, "upgrade the record nodes")

	c.Install(latest)
	ct.Check(t, c.Upgrade(t.Context(), c.Records()...))
	ct.Check(t, alice.Run(t.Context(), widen...).Err())
	ct.Check(t, ct.Want("the lender's volunteers", len(ct.Must(status(cancelled))(t).Holders.Volunteers), 4))

	ct.Check(t, alice.Run(t.Context(), "expire", expiring, "--expires", "1s").Err())
	ct.Eventually(t, stepTimeout, func() error {
		now, err := status(expiring)
		return errors.Join(err, ct.Want("the other lender", now.State, baton.Expired))
	})
}
