package views

import (
	"fmt"
	"os"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestAnEditGivesTheFilesToThoseItNames(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}}, func(c console.Console) {
		c.Case("a send prints the link that replaced a revoked one", func(c console.Console) {
			c.Write("film", 6e6)
			send := c.Start("alice send ./film --to-link North --limit 1MB --json")
			time.Sleep(2 * time.Second)
			id := console.Last[result](c, "alice sent").Delivery
			c.Do("alice add", id, "--to-link North")
			c.Do("alice revoke", id, "--to North")
			c.Do("alice add", id, "--to-link North")
			console.Equal(c, "whether it still uploads", c.Status("alice", id).HandedOff.IsZero(), true)
			sent := ct.Must(cluster.Last[result](c.Finish(send, time.Minute)))(c)
			c.Receives("north", sent.Links[0].Link, "film")
		})
		c.Case("add refuses a short start of an id", func(c console.Console) {
			id := c.Send("secret", 1000, "--to bob")
			for _, length := range []int{1, 4, 7} {
				ct.Fails(c, c.Try("alice add", id[:length], "--to carol"), 2)
			}
			ct.Fails(c, c.Try("carol receive", id, "--out ./out"), 3)
		})
		c.Case("a rerun and an add say that a recipient is withdrawn", func(c console.Console) {
			id := c.Send("film", 1000, "--to bob")
			c.Do("operator network withdraw --dir $net bob")
			c.Says(c.Try("alice send ./film --to bob").Stderr, "withdrawn")
			c.Says(c.Try("alice add", id, "--to bob").Stderr, "withdrawn")
		})
	})
}

func TestEditsByGroup(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol", "dave", "erin"}}, func(c console.Console) {
		c.Case("the rest of a group are not said to be revoked alone", func(c console.Console) {
			c.Do("alice group add crew bob carol dave")
			id := c.Send("film", 1000, "--to @crew")
			c.Do("alice revoke", id, "--to @crew")
			c.Do("alice add", id, "--to bob")
			added := c.Try("alice add", id, "--to @crew")
			ct.Check(c, added.Err())
			c.Omits(added.Stderr, "revoked alone")
		})
		c.Case("a group that has grown brings only its newcomer, and names bring the others back", func(c console.Console) {
			c.Do("alice group add houses bob carol")
			id := c.Send("film", 1000, "--to @houses,erin")
			c.Do("alice revoke", id, "--to @houses")
			c.Do("alice group add houses dave")
			c.Do("alice add", id, "--to @houses")
			for _, r := range c.Status("alice", id).Recipients {
				console.Equal(c, "whether "+r.Name+" is revoked", r.Revoked, r.Name == "bob" || r.Name == "carol")
			}
			c.Do("alice add", id, "--to bob,carol")
			recipients := c.Status("alice", id).Recipients
			console.Equal(c, "the number of recipients", len(recipients), 4)
			for _, r := range recipients {
				console.Equal(c, "how "+r.Name+" stands", r.Standing, "waiting")
			}
		})
		c.Case("an add that names nobody new still fails after a cancel", func(c console.Console) {
			c.Do("alice group add pair bob carol")
			id := c.Send("film", 1000, "--to @pair,dave")
			c.Do("alice revoke", id, "--to bob")
			c.Do("alice revoke", id, "--to carol")
			c.Do("alice add", id, "--to @pair")
			c.Do("alice cancel", id)
			ct.Fails(c, c.Try("alice add", id, "--to @pair"), 1, "is cancelled")
		})
		c.Case("a group follows the contact that it was given", func(c console.Console) {
			c.Do("alice contact add grader", c.User("bob").ID)
			ct.Check(c, os.WriteFile(c.Path("crew.csv"), fmt.Appendf(nil, "Name;Baton ID\nBob Miller;%s\n", c.User("bob").ID), 0o600))
			c.Do("alice contact import ./crew.csv")
			c.Do("alice group add graders grader")
			c.Do("alice contact remove grader")
			c.Do("alice contact add grader", c.User("carol").ID)
			id := c.Send("film", 1000, "--to @graders")
			ct.Fails(c, c.Try("bob receive", id, "--out ./out"), 3)
			c.Receives("carol", id, "film")
		})
	})
}

// In both cases the delivery has passed its expiry, and only Bob's slow download keeps it.
func TestNothingIsPromisedOfAnExpiredDeliveryThatADownloadKeeps(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}}, func(c console.Console) {
		overdue := func(c console.Console, to string) (string, *cluster.Process) {
			id := c.Send("film", 9e6, "--expires 30s --to", to)
			slow := c.Start("bob receive", id, "--out ./slow --limit 180kB")
			time.Sleep(42 * time.Second)
			console.Equal(c, "whether it is released", c.Status("alice", id).Released, false)
			return id, slow
		}
		c.Case("add needs a new term", func(c console.Console) {
			id, slow := overdue(c, "bob")
			ct.Fails(c, c.Try("alice add", id, "--to carol"), 1, "baton expire")
			c.Do("alice expire", id, "--expires 10s")
			c.Do("alice add", id, "--to carol")
			c.Do("alice expire", id, "--expires 1h")
			ct.Check(c, c.Finish(slow, time.Minute).Err())
			time.Sleep(5 * time.Second)
			c.Receives("carol", id, "film")
		})
		c.Case("a repeated send makes a new delivery", func(c console.Console) {
			first, slow := overdue(c, "bob,carol")
			second := console.Last[result](c, "alice send ./film --expires 30s --to bob,carol").Delivery
			console.Equal(c, "whether it is the same delivery", second == first, false)
			ct.Check(c, c.Finish(slow, 20*time.Second).Err())
			time.Sleep(3 * time.Second)
			c.Receives("carol", second, "film")
		})
	})
}
