package versions_test

import (
	"slices"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/kit/memnet"
)

// The sender is far away and its deputy is near, so the revocation ends between two steps of the send.
func TestARevocationThatRacesTheHandoffIsCarriedOver(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 4, Users: []string{"alice", "bob", "carol"}}, func(c console.Console) {
		c.Do("alice deputy add bob")
		first := c.Send("film", 100_000, "--to carol --to-link North")
		c.Write("film", 100_001)
		c.Who("alice").Host.SetLine(memnet.Line{Delay: 300 * time.Millisecond})
		sending := c.Start("alice send ./film --replaces", first)

		var second string
		for deadline := time.Now().Add(2 * time.Minute); second == ""; time.Sleep(200 * time.Millisecond) {
			if time.Now().After(deadline) {
				c.Fatalf("the new version was not handed off")
			}
			inbox := console.Lines[cluster.Status](c, "carol inbox")
			if at := slices.IndexFunc(inbox, func(d cluster.Status) bool { return d.Delivery != first && d.State != "uploading" }); at >= 0 {
				second = inbox[at].Delivery
				c.Do("bob revoke --to carol", first)
			}
		}
		c.Says(c.Finish(sending, time.Minute).Stderr, "the new version is not for carol")
		ct.Fails(c, c.Try("carol receive --out ./in", second), 3, "revoked")
	})
}
