package volunteer

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

// A club of four holds all copies of some lots. After their withdrawal they still have each other on their rosters.
func TestAGroupIsNotWithdrawnUnwarnedAndDoesNotDrainToItself(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		defer startClub(c)()
		c.Send("film", 1e6, "--to bob --copies 2")
		ct.Fails(c, c.Try("operator network withdraw --dir $net club"), 2, "4 relays", "drain")
		console.Equal(c, "the relays that are up", c.Network().RelaysUp, 7)

		c.Do("operator network withdraw --dir $net club --undrained")
		time.Sleep(time.Minute)
		ct.Fails(c, c.Try("operator relay drain --dir ./member0 --timeout 9m"), 1, "refuse this relay")
	})
}

func TestAGroupThatIsAwayIsNotTakenForDrained(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 6}, func(c console.Console) {
		startClub(c)()
		c.Await("the club has left the roster", 10*time.Minute, func() bool { return c.Network().RelaysUp == 6 })
		ct.Fails(c, c.Try("operator network withdraw --dir $net club"), 2, "4 relays")
	})
}

func TestAGroupThatHasDrainedIsWithdrawn(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 6}, func(c console.Console) {
		defer startClub(c)()
		for i := range 4 {
			c.Do("operator relay drain --dir", fmt.Sprint("./member", i))
		}
		time.Sleep(3 * time.Minute)
		c.Do("operator network withdraw --dir $net club")
	})
}

// Single withdrawals in a row can take a lot's copies faster than repair replaces them.
func TestNoSingleRelayIsWithdrawnBeforeItHasDrained(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 4}, func(c console.Console) {
		defer startClub(c)()
		c.Send("film", 1e6, "--to bob")
		for _, one := range []string{"club#1", "volunteer-0"} {
			ct.Fails(c, c.Try("operator network withdraw --dir $net", one), 2, "1 relay of "+one, "--undrained")
		}
		c.Do("operator relay drain --dir", c.Relays()[0].Dir)
		c.Do("operator network withdraw --dir $net volunteer-0")
		c.Do("operator network withdraw --dir $net club#1 --undrained")
		c.Do("operator network withdraw --dir $net club#1")
		c.Do("operator network invite --dir $net --relay unused")
		c.Do("operator network withdraw --dir $net unused")
	})
}

func TestADrainedRelayIsWithdrawnHoweverManyAreAway(t *testing.T) {
	console.Play(t, cluster.Options{Relays: wire.MaxAbsences + 5}, func(c console.Console) {
		c.Do("operator relay drain --dir", c.Relays()[0].Dir)
		c.Shut(c.Relays()[1])
		time.Sleep(3 * time.Minute)
		c.Shut(c.Relays()[5:]...)
		time.Sleep(3 * time.Minute)
		ct.Fails(c, c.Try("operator network withdraw --dir $net volunteer-1"), 2, "1 relay")
		c.Do("operator network withdraw --dir $net volunteer-0")
	})
}

func TestARelayIsDrainedOnlyIfTheRecordNodesRememberThat(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 5, Records: 1}, func(c console.Console) {
		view := c.Path("$record-0/store/roster.cbor")
		c.Do("operator relay drain --dir", c.Relays()[0].Dir)
		c.Shut(c.Relays()[1])
		time.Sleep(3 * time.Minute)
		c.Shut(c.Records()...)
		c.Restart(c.Records()...)
		c.Do("operator network withdraw --dir $net volunteer-0")

		c.Shut(c.Records()...)
		ct.Check(c, os.Remove(view))
		c.Restart(c.Records()...)
		ct.Fails(c, c.Try("operator network withdraw --dir $net volunteer-1"), 2, "1 relay")
	})
}

func TestRecordNodesLearnOfADrainThatTheyHaveMissed(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 4}, func(c console.Console) {
		c.Do("operator relay drain --dir", c.Relays()[0].Dir)
		for _, node := range c.Records() {
			c.Shut(node)
			ct.Check(c, os.Remove(filepath.Join(node.Dir, "store", "roster.cbor")))
			c.Restart(node)
			time.Sleep(time.Minute)
		}
		c.Do("operator network withdraw --dir $net volunteer-0")
	})
}

func TestAnOldDrainThatTwoRecordNodesRememberDoesNotCount(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 4}, func(c console.Console) {
		relay, stale := c.Relays()[0], c.Records()[:2]
		c.Do("operator relay drain --dir", relay.Dir)
		time.Sleep(3 * time.Minute)
		c.Shut(stale...)
		c.Do("operator relay drain --cancel --dir", relay.Dir)
		c.Restart(relay)
		time.Sleep(time.Minute)
		c.Shut(relay)
		c.Restart(stale...)
		time.Sleep(time.Minute)
		c.Shut(c.Records()[4]) // so that both are among those that answer
		ct.Fails(c, c.Try("operator network withdraw --dir $net volunteer-0"), 2, "1 relay")
	})
}

// startClub starts the relays of four volunteers who share an invite, and returns a function that kills them.
func startClub(c console.Console) (kill func()) {
	var relays []*cluster.Process
	invite := c.Do("operator network invite --dir $net --volunteers club --count 4")
	for i := range 4 {
		dir, member := fmt.Sprint("member", i), &cluster.User{Binary: c.Binary, Home: c.Path("home"), Host: cluster.NewHost()}
		c.Do("operator relay init", invite, "--dir ./"+dir, "--capacity 10GB --uplink 1Gbit --addr", member.Host.Addr(7440), "--listen", member.Host.Addr(7440))
		relays = append(relays, member.Start(c.Context(), "relay", "run", "--dir", c.Path(dir)))
	}
	time.Sleep(70 * time.Second)
	return func() {
		for _, relay := range relays {
			relay.Kill()
		}
	}
}
