package views

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/kit/memnet"
)

// giveNewDisks restarts relays with empty stores.
func giveNewDisks(c console.Console, relays []*cluster.Node) {
	c.Helper()
	c.Kill(relays...)
	for _, relay := range relays {
		ct.Check(c, os.RemoveAll(filepath.Join(relay.Dir, "store")))
		c.Do("operator relay restore --dir", relay.Dir)
	}
	c.Restart(relays...)
}

func signalNodes(c console.Console, nodes []*cluster.Node, signal os.Signal) {
	c.Helper()
	for _, node := range nodes {
		ct.Check(c, node.Signal(signal))
	}
}

func TestSoundHoldersRaiseNoAlarm(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		id := c.Send("film", 1e6, "--to bob")
		c.Case("the whole network restarts", func(c console.Console) {
			c.Shut(c.Nodes()...)
			c.Restart(c.Nodes()...)
			time.Sleep(4 * time.Second)
			console.Equal(c, "the verdict", c.Status("alice", id).Custody, "safe")
			for range 15 {
				console.Equal(c, "the number of unknown deliveries", c.Network().Unknown, 0)
				time.Sleep(time.Second)
			}
		})
		c.Case("the asker's firewall passes one of three", func(c console.Console) {
			console.Firewall(c.Relays()[1:], func(caller *memnet.Host) bool { return caller != c.User("alice").Host })
			console.Equal(c, "Alice's verdict", c.Custody("alice", id).Verdict, "unknown")
			console.Equal(c, "Bob's verdict", c.Custody("bob", id).Verdict, "safe")
		})
	})
}

func TestCustodyGivesAVerdictThoughTheRecordCameLate(t *testing.T) {
	console.Play(t, cluster.Options{}, func(c console.Console) {
		id := c.Send("note", 6, "--to bob")
		signalNodes(c, c.Nodes(), cluster.Pause)
		asking := c.Start("alice custody --json", id)
		time.Sleep(8 * time.Second)
		signalNodes(c, c.Records(), cluster.Resume)
		console.Equal(c, "the verdict", ct.Must(cluster.Last[result](c.Finish(asking, 7*time.Second)))(c).Verdict, "unknown")
	})
}

func TestNewKeepersThatReachNoHolderReportNoLoss(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		var ids []string
		for i := range 8 {
			ids = append(ids, c.Send(fmt.Sprint("film", i), 1e5, "--to bob"))
		}
		holders, old := c.Relays(), c.Nodes()
		console.Firewall(holders, func(caller *memnet.Host) bool { return console.Among(old, caller) })
		fresh := ct.Must(c.AddRelays(c.Context(), 3))(c)
		console.Separate(holders, fresh)
		c.Restart(fresh...) // in case a holder has called one already
		for range 40 {
			time.Sleep(40 * time.Second)
			console.Equal(c, "the number of lost deliveries", c.Network().Lost, 0)
		}
		for _, id := range ids {
			console.Equal(c, "the verdict", c.Custody("alice", id).Verdict, "safe")
		}
	})
}

func TestASilentHolderAmongManyNewRelaysIsNoLoss(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 1}, func(c console.Console) {
		id := c.Send("film", 1e6, "--to bob --copies 1")
		holder := ct.Must(c.AddRelays(c.Context(), 1))(c)[0]
		c.Do("operator relay drain --dir $relay-0 --timeout 60s")
		time.Sleep(65 * time.Second) // until the record nodes trust their roster
		ct.Check(c, holder.Pause())
		ct.Must(c.AddRelays(c.Context(), 36))(c)
		console.Equal(c, "the verdict of custody", c.Custody("alice", id).Verdict, "unknown")
		console.Equal(c, "the verdict of status", c.Status("alice", id).Custody, "unknown")
		c.Says(c.Do("operator network status --dir $net --json"), holder.ID)
		ct.Check(c, holder.Resume())
		c.Receives("bob", id, "film")
	})
}

func TestARelayThatAnswersOnlyRecordNodesHidesNoLoss(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		id, holders, records := c.Send("film", 1e6, "--to bob"), c.Relays(), c.Records()
		deaf := ct.Must(c.AddRelays(c.Context(), 1))(c)
		console.Firewall(deaf, func(caller *memnet.Host) bool { return console.Among(records, caller) })
		giveNewDisks(c, holders)
		time.Sleep(200 * time.Second) // until the record nodes trust their roster
		held := c.Custody("alice", id)
		console.Equal(c, "the verdict of status", c.Status("alice", id).Custody, "unknown")
		console.Equal(c, "the verdict of custody", held.Verdict, "unknown")
		c.Says(held.Text, "no relay that answers has a part")
		c.Receives("bob", console.Last[result](c, "alice send ./film --to bob --timeout 25s").Delivery, "film")
	})
}

func TestWhatCannotBeReceivedIsSoonNotCalledSafe(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		c.Case("one bit flips at the same place in every lot", func(c console.Console) {
			var ids []string
			for i := range 3 { // an audit may find the damage of one by chance
				ids = append(ids, c.Send(fmt.Sprint("film", i), 60e6, "--to bob"))
			}
			for _, relay := range c.Relays() { // on a shorter line, their tries at a rebuild cost a minute of CPU
				relay.Host.SetLine(memnet.Line{Delay: 50 * time.Millisecond})
			}
			for _, path := range c.Glob("$relay-*/store/lots/*.lot") {
				const at = 200 * 4096 // a page's first byte is never padding
				lot, b := ct.Must(os.OpenFile(path, os.O_RDWR, 0))(c), []byte{0}
				ct.Must(lot.ReadAt(b, at))(c)
				ct.Must(lot.WriteAt([]byte{b[0] ^ 1}, at))(c)
				ct.Check(c, lot.Close())
			}
			time.Sleep(125 * time.Second)
			for _, id := range ids {
				console.Equal(c, "whether it is called safe", c.Status("alice", id).Custody == "safe", false)
			}
			c.Await("all are called lost", 2*time.Minute, func() bool {
				return !slices.ContainsFunc(ids, func(id string) bool { return c.Status("alice", id).Custody != "lost" })
			})
			for _, id := range ids {
				c.Do("alice cancel", id)
			}
		})
		c.Case("every holder's disk goes missing", func(c console.Console) {
			id := c.Send("film", 2e6, "--to bob")
			time.Sleep(75 * time.Second) // the keepers make their first probes within a minute
			for _, store := range c.Glob("$relay-*/store") {
				ct.Check(c, os.Rename(store, store+".unplugged"))
			}
			c.Await("it is no longer called safe", 2*time.Minute, func() bool { return c.Status("alice", id).Custody != "safe" })
		})
	})
}

func TestARestrictedDeliveryOnClosedPortsIsNotSaidToBeReceivable(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 6}, func(c console.Console) {
		id := c.Send("film", 1e6, "--to bob --volunteers", ct.Volunteers(c, 0, 1, 2))
		for _, relay := range c.Relays()[:3] {
			c.Set(relay, "--outbound-only")
		}
		time.Sleep(5 * time.Minute)
		ct.Fails(c, c.Try("bob receive", id, "--out ./out --timeout 15s"), 75)
		c.Omits(c.Do("alice status", id), "can be received")
	})
}

// wantAReceiveToWait checks that Bob's receive gives up only at its timeout, and records no failure.
func wantAReceiveToWait(c console.Console, id string) {
	c.Helper()
	ct.Fails(c, c.Try("bob receive", id, "--out ./out --timeout 7m"), 75)
	console.Equal(c, "whether a failure is on record", c.Status("alice", id).Recipients[0].State == "failed", false)
}

func TestAReceiveWaitsForHoldersThatRest(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		id, first := c.Send("film", 5e6, "--to bob"), c.Relays()
		lots, later := len(first[0].SignedLots()), ct.Must(c.AddRelays(c.Context(), 3))(c)
		for i, relay := range first {
			c.Kill(relay)
			c.Await("repair has kept up", 30*time.Minute, func() bool { return len(c.Glob("$relay-[3-5]/store/lots/*.lot")) >= lots*(i+1) })
		}
		now := time.Now()
		for _, relay := range later {
			c.SetOldHours(relay, "--hours "+now.Add(-time.Minute).Format(time.TimeOnly)+"-"+now.Add(2*time.Minute).Format(time.TimeOnly))
		}
		time.Sleep(160 * time.Second)
		giveNewDisks(c, first)
		time.Sleep(5 * time.Minute)
		wantAReceiveToWait(c, id)
	})
}

func TestAReceiveWaitsForHoldersThatOldStoresNeverKnew(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		id, first := c.Send("film", 3e5, "--to bob"), c.Relays()
		whileStopped := func(work func(store string)) {
			for _, node := range c.Records()[:2] {
				c.Shut(node)
				work(filepath.Join(node.Dir, "store"))
				c.Restart(node)
				c.AwaitRecords(0)
			}
		}
		time.Sleep(20 * time.Second)
		whileStopped(func(store string) { ct.Check(c, os.CopyFS(store+".old", os.DirFS(store))) })
		later := ct.Must(c.AddRelays(c.Context(), 3))(c)
		for _, relay := range first {
			c.Do("operator relay drain --dir", relay.Dir)
		}
		time.Sleep(20 * time.Second)
		c.Shut(later...)
		for _, relay := range first {
			c.Do("operator relay drain --cancel --dir", relay.Dir)
		}
		giveNewDisks(c, first)
		time.Sleep(80 * time.Second)
		c.Await("only the empty relays are listed", 10*time.Minute, func() bool { return c.Network().RelaysUp == 3 })
		whileStopped(func(store string) {
			ct.Check(c, os.RemoveAll(store))
			ct.Check(c, os.Rename(store+".old", store))
		})
		time.Sleep(50 * time.Second)
		wantAReceiveToWait(c, id)
		c.Restart(later...)
		time.Sleep(30 * time.Second)
		c.Receives("bob", id, "film")
	})
}

// All verdicts of a list once shared 9 s, and later the last sixteen shared 3 s.
func TestALongListOnASlowLineGetsEveryVerdict(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		const deliveries = 80
		for i := range deliveries {
			c.Send(fmt.Sprint("note", i), 10, "--to bob")
		}
		c.Do("bob inbox --timeout 60s")
		c.User("bob").Host.SetLine(memnet.Line{Delay: 300 * time.Millisecond})
		listing := c.Try("bob inbox --json")
		list := ct.Must(cluster.Lines[baton.Status](listing))(c)
		console.Equal(c, "the number that are safe", len(slices.DeleteFunc(list, func(s baton.Status) bool { return s.Custody != "safe" })), deliveries)
		console.Equal(c, "whether the list outlasted a query's time, at "+listing.Wall.String(), listing.Wall > 15*time.Second, true)
	})
}
