package reach

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/kit/memnet"
)

// Three copies need three volunteers with an open port, though those need hold nothing. These tests leave two.

func drainWaits(c console.Console, relay, timeout string) cluster.Result {
	c.Helper()
	run := c.Try(relay, "relay drain --dir $"+relay, "--timeout", timeout)
	ct.Fails(c, run, 75)
	return run
}

// leaveNoRoom keeps relays from holding anything.
func leaveNoRoom(c console.Console, relays ...*cluster.Node) {
	c.Helper()
	for _, relay := range relays {
		c.Set(relay, "--capacity 1kB")
	}
	time.Sleep(20 * time.Second)
}

func TestASendDoesNotCountAnOpenPortThatHasJustDied(t *testing.T) {
	t.Parallel()
	options := cluster.Options{Relays: 5, OutboundOnly: 2}
	t.Run("during the send", func(t *testing.T) {
		console.Play(t, options, func(c console.Console) {
			time.Sleep(5 * time.Second)
			c.Write("film", 3e6)
			send := c.Start("alice send ./film --to bob --limit 500kB --timeout 20s")
			time.Sleep(time.Second)
			c.Kill(c.Relays()[2])
			ct.Fails(c, c.Finish(send, 5*time.Minute), 75)
		})
	})
	t.Run("with no room, so that the send never calls it", func(t *testing.T) {
		console.Play(t, options, func(c console.Console) {
			leaveNoRoom(c, c.Relays()[2])
			c.Kill(c.Relays()[2])
			c.Write("film", 3e6)
			ct.Fails(c, c.Try("alice send ./film --to bob --timeout 20s"), 75)
		})
	})
}

func TestASendUploadsNothingUntilThreePortsAreOpen(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 5, OutboundOnly: 4}, func(c console.Console) {
		c.Write("film", 5e6)
		ct.Fails(c, c.Try("alice send ./film --to bob --timeout 100s"), 75, "only 1 of the volunteers that are up have an open port")
		console.Equal(c, "the number of lots", len(console.Lots(c.Relays()...))+len(c.Glob("$net/relay-*/store/lots/*.part")), 0)
		ct.Must(c.AddRelays(c.Context(), 2))(c)
		sent := console.Last[cluster.Transfer](c, "alice send ./film --to bob --timeout 60s")
		console.Equal(c, "the copies", sent.Copies, 3)
		c.Kill(c.Relays()[0], c.Relays()[5])
		c.Do("bob receive --out ./in --timeout 2m", sent.Delivery)
		c.Same("in/film", "film")
	})
}

func TestThreeOpenPortsAmongThirtyVolunteersAreEnough(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 30, OutboundOnly: 27}, func(c console.Console) {
		id := c.Send("film", 5e6, "--to bob")
		console.Equal(c, "the verdict", c.Custody("bob", id).Verdict, "safe")
		c.Receives("bob", id, "film")
	})
}

func TestTheThirdOpenPortEndsNoDrainThoughItHoldsNothing(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 6, OutboundOnly: 3}, func(c console.Console) {
		third := c.Relays()[2]
		leaveNoRoom(c, third)
		c.Send("film", 1e4, "--to bob")
		console.Equal(c, "the number of its lots", len(console.Lots(third)), 0)
		stillRuns := func() {
			c.Helper()
			time.Sleep(30 * time.Second)
			console.Equal(c, "whether it still runs", third.Alive(), true)
		}
		drainWaits(c, "relay-2", "30s")

		c.Case("it restarts, and two record nodes are then paused", func(c console.Console) {
			c.Shut(third)
			c.Restart(third)
			time.Sleep(6 * time.Second)
			c.Freeze(c.Records()[:2]...)
			drainWaits(c, "relay-2", "15s")
			c.Thaw(c.Records()[:2]...)
			stillRuns()
		})
		c.Case("nobody can call it for ten seconds after a restart", func(c console.Console) {
			c.Shut(third)
			third.Host.SetFirewall(func(*memnet.Host) memnet.Verdict { return memnet.Reject })
			ct.Check(c, third.Start())
			time.Sleep(10 * time.Second)
			third.Host.SetFirewall(nil)
			stillRuns()
		})
		c.Case("its hours end during the drain", func(c console.Console) {
			c.Shut(third)
			c.Set(third, console.Hours(3*time.Hour, 9*time.Hour))
			stillRuns()
		})
		c.Case("it is told to drain while it rests", func(c console.Console) {
			c.Do("relay-2 relay drain --dir $relay-2 --cancel")
			c.Shut(third)
			c.Restart(third)
			c.Await("it rests", time.Minute, func() bool { return c.Relay("relay-2").Resting != "" })
			run := drainWaits(c, "relay-2", "50s")
			c.Says(run.Stdout+run.Stderr, "open port")
		})
	})
}

func TestADrainCountsOnlyTheOpenPortsThatStay(t *testing.T) {
	t.Parallel()
	t.Run("not its own, though the roster can't show that it drains", func(t *testing.T) {
		console.Play(t, cluster.Options{Relays: 6, OutboundOnly: 3}, func(c console.Console) {
			time.Sleep(5 * time.Second)
			c.Send("film", 1e4, "--to bob")
			c.Kill(c.Records()[:3]...)
			drainWaits(c, firstHolder(c).Name, "100s")
		})
	})
	t.Run("not a fourth that has just died", func(t *testing.T) {
		console.Play(t, cluster.Options{Relays: 7, OutboundOnly: 3}, func(c console.Console) {
			leaveNoRoom(c, c.Relays()[3])
			c.Send("film", 1e4, "--to bob")
			c.Kill(c.Relays()[3])
			drainWaits(c, firstHolder(c).Name, "100s")
		})
	})
	t.Run("not one that has just died, though others have every lot", func(t *testing.T) {
		console.Play(t, cluster.Options{Relays: 4, OutboundOnly: 1}, func(c console.Console) {
			c.Kill(c.Relays()[0])
			leaveNoRoom(c, c.Relays()[2])
			c.Send("film", 3e5, "--to bob --copies 2")
			for _, lot := range console.Lots(c.Relays()[1]) {
				ct.Check(c, os.WriteFile(c.Path("$relay-0/store/lots/"+filepath.Base(lot)), ct.Must(os.ReadFile(lot))(c), 0o600))
			}
			c.Restart(c.Relays()[0])
			time.Sleep(8 * time.Second)
			console.Equal(c, "the lots of the relay that will drain", c.Relay("relay-0").Lots, c.Relay("relay-1").Lots)
			c.Kill(c.Relays()[2])
			drainWaits(c, "relay-0", "15s")
		})
	})
	t.Run("not one that drains at the same moment", func(t *testing.T) {
		console.Play(t, cluster.Options{Relays: 7, OutboundOnly: 3}, func(c console.Console) {
			leaveNoRoom(c, c.Relays()[2:4]...)
			c.Send("film", 1e4, "--to bob")
			c.Kill(c.Records()[:3]...)
			other := c.Start("relay-2 relay drain --dir $relay-2 --timeout 25s")
			if c.Try("relay-3 relay drain --dir $relay-3 --timeout 25s").Code != 75 {
				ct.Fails(c, c.Finish(other, time.Minute), 75)
			}
		})
	})
}

// firstHolder returns a holder with an open port, since those relays come first.
func firstHolder(c console.Console) *cluster.Node {
	c.Helper()
	holder := c.Relays()[slices.IndexFunc(c.Relays(), func(relay *cluster.Node) bool { return len(console.Lots(relay)) > 0 })]
	console.Equal(c, "whether all holders are outbound-only", holder.OutboundOnly, false)
	return holder
}

// With 4 open ports left among 42 relays, a few of the 200 lots have none among the 16 relays that they rank first.
func TestALotGetsAReachableCopyFromBeyondItsWindow(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 44, OutboundOnly: 38, TimeScale: 20}, func(c console.Console) {
		time.Sleep(10 * time.Second)
		var ids []string
		for i := range 40 {
			ids = append(ids, c.Send(fmt.Sprint("note", i), 2, "--to bob"))
		}
		for _, drain := range []*cluster.Process{c.Start("relay-0 relay drain --dir $relay-0"), c.Start("relay-1 relay drain --dir $relay-1")} {
			ct.Check(c, c.Finish(drain, 135*time.Second).Err())
		}
		c.Await("all are safe", 135*time.Second, func() bool {
			ids = slices.DeleteFunc(ids, func(id string) bool { return c.Custody("alice", id).Verdict == "safe" })
			return len(ids) == 0
		})
	})
}
