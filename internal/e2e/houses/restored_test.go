package houses

import (
	"os"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestAHomeWithoutItsJournalsStillRefusesTheRevoked(t *testing.T) {
	ct.Quick(t)
	console.Play(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol", "dana"}}, func(c console.Console) {
		id := c.Send("film", 1000, "--to bob,carol,dana")
		c.Do("alice revoke", id, "--to carol,dana")
		ct.Check(c, os.RemoveAll(c.Path("$net/users/alice/work/send"))) // which no backup has
		c.Do("alice send ./film --to carol --again --dry-run")
		ct.Fails(c, c.Try("alice send ./film --to carol --again --regions mars --timeout 5s"), 75)
		ct.Fails(c, c.Try("alice send ./film --to carol"), 1, "you have revoked carol in delivery "+id[:12])
		c.Send("trailer", 1000, "--to bob")
		c.Send("poster", 1000, "--to carol --again")
		c.Send("stills", 1000, "--to carol")
		ct.Fails(c, c.Try("alice send ./film --to dana"), 1, "you have revoked dana")
	})
}

func TestAResumedAgainNamesTheAddedAndSettlesARevocation(t *testing.T) {
	ct.Quick(t)
	console.Play(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol", "dana"}}, func(c console.Console) {
		c.Do("alice revoke", c.Send("film", 1000, "--to bob,carol"), "--to carol")
		ct.Check(c, os.RemoveAll(c.Path("$net/users/alice/work/send")))
		c.Write("poster", 1_000_000)
		sending, upload := c.Start("alice send ./poster --to carol --again --limit 5kB"), ""
		c.Await("the upload", time.Minute, func() bool {
			for _, listed := range console.Lines[baton.Status](c, "alice sent") {
				if listed.State == baton.Uploading && len(listed.Recipients) > 0 {
					upload = listed.Delivery.String()
				}
			}
			return upload != ""
		})
		sending.Kill()
		c.Do("alice add", upload, "--to dana")
		resumed := c.Try("alice send ./poster --to carol --again")
		ct.Check(c, resumed.Err())
		c.Says(resumed.Stderr, "also for dana")
		c.Send("stills", 1000, "--to carol")
	})
}
