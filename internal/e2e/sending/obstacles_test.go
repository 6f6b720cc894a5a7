package sending

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/kit/memnet"
)

// refuseCalls has nodes refuse each new call from one machine.
func refuseCalls(from *memnet.Host, nodes ...*cluster.Node) {
	for _, node := range nodes {
		node.Host.SetFirewall(func(caller *memnet.Host) memnet.Verdict {
			return map[*memnet.Host]memnet.Verdict{from: memnet.Reject}[caller]
		})
	}
}

// A record node counts no receipt of a relay that has not called it for two minutes.
func TestASendAvoidsRelaysThatARecordNodeHasDropped(t *testing.T) {
	t.Parallel()
	const untilDropped = 4 * time.Minute
	t.Run("one such relay, while another record node is down", func(t *testing.T) {
		console.Play(t, cluster.Options{Relays: 8}, func(c console.Console) {
			refuseCalls(c.Relays()[0].Host, c.Records()[1])
			c.Restart(c.Relays()[0])
			time.Sleep(untilDropped)
			wantListings(c, 5*8-1)
			c.Kill(c.Records()[0])
			c.Write("film", 30e6)
			ct.Check(c, c.Finish(c.Start("alice send ./film --to bob"), 200*time.Second).Err())
			time.Sleep(5 * time.Second)
			c.Omits(c.Do("alice sent"), "cancelled")
		})
	})
	t.Run("three of five, each dropped by another node", func(t *testing.T) {
		console.Play(t, cluster.Options{Relays: 5}, func(c console.Console) {
			for i, relay := range c.Relays()[:3] {
				console.Firewall(c.Records()[i:i+1], func(caller *memnet.Host) bool { return caller != relay.Host })
				c.Restart(relay)
			}
			time.Sleep(untilDropped)
			wantListings(c, 5*5-3)
			// A sender that takes a replaced relay back goes round for ever only at some delays, and then by chance.
			for round := range 6 {
				for _, relay := range c.Relays() {
					relay.Host.SetLine(memnet.Line{Delay: 100 * time.Microsecond << round})
				}
				var sends []*cluster.Process
				for i := range 4 {
					c.Write(fmt.Sprint("film", 4*round+i), 2e6)
					sends = append(sends, c.Start("alice send --to bob", fmt.Sprint("./film", 4*round+i)))
				}
				deadline := time.Now().Add(200 * time.Second)
				for _, send := range sends {
					ct.Check(c, c.Finish(send, time.Until(deadline)).Err())
				}
			}
		})
	})
}

// wantListings adds up the relays that each record node lists.
func wantListings(c console.Console, want int) {
	c.Helper()
	listings := 0
	for _, node := range console.Last[struct{ Records []struct{ Relays int } }](c, "operator network status --dir $net").Records {
		listings += node.Relays
	}
	console.Equal(c, "the number of listings", listings, want)
}

func TestASendThatReachesTooFewVolunteersSaysSoBeforeItUploads(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 40}, func(c console.Console) {
		refuseCalls(c.User("alice").Host, c.Relays()[10:]...)
		c.Write("film", 50e6)
		send := c.Start("alice send ./film --to bob --limit 5MB --timeout 90s")
		time.Sleep(12 * time.Second) // in which it could upload all
		c.Says(send.Stderr(), "reaches only 10 of the 40 volunteers, and needs 1")
		console.Equal(c, "its progress beyond 10%", regexp.MustCompile(`(1[1-9]|[2-9]\d|100)%`).FindString(send.Stderr()), "")
		console.Equal(c, "the number of whole lots", len(console.Lots(c.Relays()...)), 0)
		console.Firewall(c.Relays(), func(*memnet.Host) bool { return true })
		ct.Check(c, c.Finish(send, 5*time.Minute).Err())
	})
}

func TestASendRegainsItsSpeedAfterEveryRelayHasRestarted(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 12, OutboundOnly: 4}, func(c console.Console) {
		for try := range 12 {
			name := fmt.Sprint("film", try)
			c.Write(name, 1e6)
			send := c.Start("alice send --to bob --limit 500kB ./" + name)
			time.Sleep(time.Duration(200+64*try) * time.Millisecond)
			c.Kill(c.Relays()...)
			time.Sleep(2 * time.Second)
			c.Restart(c.Relays()...)
			ct.Check(c, c.Finish(send, 40*time.Second).Err())
		}
	})
}

func TestASenderOnASlowLineHearsSixtyHolders(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 60}, func(c console.Console) {
		id := c.Send("film", 60e6, "--to bob")
		time.Sleep(3 * time.Second)
		c.User("alice").Host.SetLine(memnet.Line{Delay: time.Millisecond, Up: 250e3, Down: 250e3})
		console.Equal(c, "the verdict", c.Custody("alice", id).Verdict, "safe")
		again := c.Finish(c.Start("alice send ./film --to bob --timeout 45s --json"), 150*time.Second)
		console.Equal(c, "whether the repeated send says safe", ct.Must(cluster.Last[struct{ Safe bool }](again))(c).Safe, true)
	})
}
