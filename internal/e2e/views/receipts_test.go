package views

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton"
	"baton/internal/core/delivery"
	"baton/internal/core/statement"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/lies/front"
)

// listedAs returns a delivery's line of `inbox` or `sent`.
func listedAs(c console.Console, command, id string) baton.Status {
	c.Helper()
	list := console.Lines[baton.Status](c, command)
	at := slices.IndexFunc(list, func(s baton.Status) bool { return s.Delivery.String() == id })
	console.Equal(c, "whether it is listed", at >= 0, true)
	return list[at]
}

func TestWhoseReceiptCountsAndWhoSeesIt(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol", "dana", "eli"}}, func(c console.Console) {
		staysInCustody := func(c console.Console, id string) {
			c.Do("alice proof", id, "--out ./proof")
			console.Equal(c, "the state", c.Status("alice", id).State, "in_custody")
			console.Equal(c, "the listed state", listedAs(c, "alice sent", id).State, "in_custody")
			console.Equal(c, "the proof's state", console.Last[result](c, "operator verify ./proof --network $net/network.json").State, "in_custody")
		}
		c.Case("the only signer is revoked", func(c console.Console) {
			id := c.Send("film", 1000, "--to dana")
			c.Receives("dana", id, "film")
			c.Do("alice revoke", id, "--to dana")
			staysInCustody(c, id)
		})
		c.Case("one who is revoked signs without the key", func(c console.Console) {
			sent := c.Send("film", 1000, "--to dana")
			c.Do("alice revoke", sent, "--to dana")
			dana, id := ct.Must(front.AsUser(c.User("dana").Home))(c), ct.Must(delivery.ParseID(sent))(c)
			defer dana.Close()
			root := ct.Must(dana.Records.Read(c.Context(), id))(c).Seal.Root
			c.Log("her receipt:", dana.Records.Write(c.Context(), id, dana.Sign(statement.Complete{Delivery: id, Root: root})))
			staysInCustody(c, sent)
		})
		c.Case("another recipient is not told delivered for a team's revoked signer", func(c console.Console) {
			id := c.Send("film", 1000, "--to bob --to-any South=dana,eli")
			c.Receives("dana", id, "film")
			c.Do("alice revoke", id, "--to dana")
			c.Receives("bob", id, "film")
			time.Sleep(2 * time.Second)
			for _, who := range []string{"alice", "eli", "bob"} {
				console.Equal(c, "what "+who+" sees", c.Status(who, id).Standing, "in_custody")
			}
			console.Equal(c, "what the inbox says", listedAs(c, "bob inbox", id).Standing, "in_custody")
		})
		c.Case("errors do not count a revoked signer", func(c console.Console) {
			id := c.Send("film", 1000, "--to-any South=dana,eli")
			c.Receives("dana", id, "film")
			c.Do("alice revoke", id, "--to dana")
			c.Do("alice cancel", id)
			time.Sleep(5 * time.Second)
			for _, refused := range []cluster.Result{c.Try("eli receive", id, "--out ./out"), c.Try("alice add", id, "--to bob")} {
				c.Says(refused.Stderr, "cancelled")
				c.Omits(refused.Stderr, "received by all")
				c.Omits(refused.Stderr, "is delivered")
			}
		})
		c.Case("two teams that have had one name learn nothing of each other", func(c console.Console) {
			id := c.Send("film", 1000, "--to-any Grade=dana,eli")
			c.Do("alice revoke", id, "--to Grade")
			c.Do("alice add", id, "--to-any Grade=bob,carol")
			c.Receives("bob", id, "film")
			for who, others := range map[string][]string{"dana": {"bob", "carol"}, "bob": {"dana", "eli"}} {
				c.Do(who, "report", id, "--out ./"+who+".html")
				c.Says(c.Read(who+".html"), c.User(who).ID)
				for _, other := range others {
					c.Omits(c.Read(who+".html"), c.User(other).ID)
				}
			}
		})
		c.Case("an inbox learns that the sender has signed last", func(c console.Console) {
			id := c.Send("film", 1000, "--to bob,alice")
			c.Receives("bob", id, "film")
			time.Sleep(time.Second)
			c.Do("bob inbox")
			c.Receives("alice", id, "film")
			time.Sleep(25 * time.Second) // two rounds of merges
			console.Equal(c, "what status says", c.Status("bob", id).Standing, "delivered")
			console.Equal(c, "what the inbox says", listedAs(c, "bob inbox", id).Standing, "delivered")
		})
	})
}

// Bob's receipt reaches two record nodes, and the others 6 s later, while one of the first two is away.
// Its return makes the receipt's time earlier.
func TestAListLearnsTheEarlierTimeOfAReceipt(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		first, others := c.Records()[:1], c.Records()[2:]
		for try := range 20 { // a merge may pass the first node's timestamp on before that node is away
			name := fmt.Sprint("film", try)
			id := c.Send(name, 3e6, "--to bob")
			download := c.Start("bob receive", id, "--out ./in --limit 1MB")
			// With no progress on record, the receipt would wait for a quorum to take some.
			c.Await("progress is on record", time.Minute, func() bool { return c.Status("alice", id).Recipients[0].Percent > 0 })
			time.Sleep(300 * time.Millisecond)
			signalNodes(c, others, cluster.Pause)
			c.Await("the file has arrived", time.Minute, func() bool { return len(c.Glob("in/"+name)) > 0 })
			time.Sleep(400 * time.Millisecond)
			signalNodes(c, first, cluster.Pause)
			time.Sleep(6 * time.Second)
			signalNodes(c, others, cluster.Resume)
			ct.Check(c, c.Finish(download, time.Minute).Err())
			before := listedAs(c, "alice sent", id).Recipients[0].Time
			signalNodes(c, first, cluster.Resume)
			time.Sleep(10 * time.Second)
			signed := c.Status("alice", id).Recipients[0].Time
			if listed := listedAs(c, "alice sent", id).Recipients[0].Time; listed.After(signed) {
				c.Fatalf("status says %s, and a later list %s", signed, listed)
			} else if signed.Before(before) {
				return
			}
		}
		c.Fatal("no receipt's time has changed")
	})
}
