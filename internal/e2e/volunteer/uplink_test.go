package volunteer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/core/identity"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/memnet"
)

const mbit = 125_000

func lineOf(up, down int64) memnet.Line {
	return memnet.Line{Delay: time.Millisecond, Up: up * mbit, Down: down * mbit}
}

// listedUplink returns the uplink that the roster has for a relay, in Mbit/s.
func listedUplink(c console.Console, relay *cluster.Node) int64 {
	c.Helper()
	type entry struct {
		ID     identity.ID
		Uplink int64
	}
	id, listed := c.Relay(relay.Name).ID, console.Last[struct{ Relays []entry }](c, "operator network status --dir $net").Relays
	if at := slices.IndexFunc(listed, func(e entry) bool { return e.ID == id }); at >= 0 {
		return listed[at].Uplink / mbit
	}
	return 0
}

func awaitUplink(c console.Console, relay *cluster.Node, least, most int64) {
	c.Helper()
	c.Await(fmt.Sprintf("the roster has %d to %d Mbit/s", least, most), 5*time.Minute, func() bool {
		time.Sleep(5 * time.Second)
		listed := listedUplink(c, relay)
		return listed >= least && listed <= most
	})
}

func TestARelayWithNoDeclaredUplinkMeasuresIt(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 4}, func(c console.Console) {
		relay := c.Relays()[0]
		relay.Host.SetLine(lineOf(50, 500))
		c.Relays()[1].Host.SetLine(lineOf(1, 1)) // a slow peer lowers nothing
		c.Set(relay, "--uplink 0")
		c.Says(c.Do("operator relay status --dir", relay.Dir), "none declared, not measured; the network counts on 20 Mbit/s")
		awaitUplink(c, relay, 45, 55)

		c.Restart(relay)
		sent := c.Relay(relay.Name)
		console.Equal(c, "whether a restart keeps the speed", sent.Uplink.Measured > 40*mbit, true)
		time.Sleep(time.Minute)
		console.Equal(c, "whether it tests again at once", c.Relay(relay.Name).SentBytes-sent.SentBytes > 5e6, false)

		c.Set(relay, "--uplink 30Mbit")
		awaitUplink(c, relay, 30, 30)
	})
}

func TestOnlyAFullLineLowersADeclaredUplink(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 4, Users: []string{"alice", "bob", "carol"}}, func(c console.Console) {
		relay := c.Relays()[0]
		c.Set(relay, "--uplink 80Mbit")
		id := c.Send("film", 40e6, "--to bob,carol --copies 1 --volunteers", ct.Volunteers(c, 0))
		relay.Host.SetLine(lineOf(80, 500))
		time.Sleep(2 * time.Minute) // so that each witness has seen the empty line

		c.User("carol").Host.SetLine(lineOf(1, 1))
		slow := c.Start("carol receive --out ./carol", id)
		time.Sleep(3 * time.Minute)
		c.Runs(slow)
		slow.Kill()
		console.Equal(c, "the uplink beside a slow recipient", listedUplink(c, relay), 80)

		relay.Host.SetLine(lineOf(2, 500))
		c.Start("bob receive --out ./bob", id)
		awaitUplink(c, relay, 1, 2)
		c.Says(c.Do("operator relay status --dir", relay.Dir), "80 Mbit/s declared, ")
		c.Says(c.Try(relay.Name, "doctor --dir", relay.Dir).Stdout, "correct it with `baton relay set --uplink")
	})
}

// The relay only receives, so no witness meets a queue on its way out.
func TestADeclaredUplinkThatShowsNoQueueIsTestedAfterAnHour(t *testing.T) {
	long.Only(t)
	console.Play(t, cluster.Options{Relays: 16, Users: []string{"alice", "bob"}}, func(c console.Console) {
		relay := c.Relays()[0]
		relay.Host.SetLine(lineOf(40, 500))
		c.Set(relay, "--uplink 80Mbit")
		began := time.Now()
		c.Send("film", 1e9, "--to bob --copies 1 --volunteers", ct.Volunteers(c, 0))
		time.Sleep(58*time.Minute - time.Since(began))
		console.Equal(c, "the uplink within the first hour", listedUplink(c, relay), 80)
		awaitUplink(c, relay, 36, 44)
	})
}
