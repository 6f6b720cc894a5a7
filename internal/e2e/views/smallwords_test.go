package views

import (
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/kit/memnet"
)

func TestACountThatRunsOutOfTimeIsUnknown(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		id := c.Send("reel", 1000, "--to bob")
		c.Relays()[0].Host.SetLine(memnet.Line{Delay: 600 * time.Millisecond})
		console.Equal(c, "the hasty verdict", console.Last[baton.Custody](c, "alice custody --timeout 1s", id).Verdict, baton.Unknown)
		c.Relays()[0].Host.SetLine(memnet.Line{})
		console.Equal(c, "the next verdict", c.Custody("alice", id).Verdict, baton.Safe)
	})
}

func TestASecondRevocationMovesTheTimeOfDeletion(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol", "dave"}}, func(c console.Console) {
		id := c.Send("reel", 1000, "--to bob,carol,dave --keep 1h")
		c.Receives("bob", id, "reel")
		c.Do("alice revoke --to carol,dave", id)
		time.Sleep(time.Minute)
		again := time.Now().Add(-time.Second)
		c.Do("alice revoke --to carol", id)
		if until := c.Status("alice", id).KeptUntil; until.Before(again.Add(time.Hour)) {
			c.Errorf("revoked again at %v, it is kept until %v", again, until)
		}
	})
}
