package volunteer

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/kit/long"
)

// relay-0 is the last holder of some lots, which are on a disk that is not in place. A rest does not wait for those.
func TestADrainThatIsOrderedAsARestBeginsWaitsForMissingLots(t *testing.T) {
	ct.Quick(t)
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		id, last := c.Send("film", 1e5, "--to bob"), c.Relays()[0]
		c.Send("other", 1e5, "--to bob")
		ct.Must(c.AddRelays(c.Context(), 1))(c)
		c.Shut(last)
		for _, lot := range console.Lots(c.Relays()...) {
			if strings.HasPrefix(filepath.Base(lot), id) {
				ct.Check(c, os.Remove(lot))
			}
		}
		c.Set(last, console.Hours(-5*time.Hour, 10*time.Minute+5*time.Second))
		time.Sleep(time.Second)
		for status := c.Relay("relay-0"); !status.Drained && status.Resting == ""; status = c.Relay("relay-0") {
			console.Equal(c, "whether lots are missing", status.Missing > 0, true)
			time.Sleep(330 * time.Millisecond)
		}
		ct.Fails(c, c.Try("relay-0 relay drain --dir $relay-0 --timeout 20s"), 75)
		console.Equal(c, "whether the relay runs", last.Alive(), true)
	})
}

// Nine relays of twelve get their hours after the send. Those are so short that the three others have the time for
// one copy of every lot, and not for three.
func TestRelaysThatRestTogetherLeaveACopyOfEveryLot(t *testing.T) {
	long.Only(t)
	console.Play(t, cluster.Options{Relays: 12}, func(c console.Console) {
		const lead = 200 * time.Second
		c.Send("film", 60e6, "--to bob")
		night, day := c.Relays()[:9], c.Relays()[9:]
		lots := distinctLots(c.Relays())
		c.Shut(c.Relays()...)
		const line = "--uplink 1Mbit --upload-limit 1Mbit --download-limit 1Mbit"
		for _, relay := range day {
			c.Set(relay, line)
		}
		for _, relay := range night {
			c.Set(relay, line, console.Hours(time.Minute-lead, time.Minute+lead))
		}
		time.Sleep(time.Minute + lead)
		console.Equal(c, "the lots that have a copy which stays", distinctLots(day), lots)
	})
}

func distinctLots(relays []*cluster.Node) int {
	lots := map[string]bool{}
	for _, path := range console.Lots(relays...) {
		lots[strings.Split(filepath.Base(path), "-")[1]] = true
	}
	return len(lots)
}

func TestNewTermsThatLeaveNoTimeOrTrafficLetARelayHandItsLotsOnOnce(t *testing.T) {
	t.Parallel()
	for name, terms := range map[string]func() string{
		"a limit below the traffic": func() string { return "--monthly-limit 100MB" },
		"hours that are not now":    func() string { return console.Hours(6*time.Hour, 16*time.Hour) },
	} {
		play := func(t *testing.T, then func(c console.Console, id string, holder *cluster.Node)) {
			console.Play(t, cluster.Options{Relays: 1}, func(c console.Console) {
				spendOfTheMonth(c)
				then(c, c.Send("film", 5e6, "--to bob --copies 1"), c.Relays()[0])
			})
		}
		rests := func(c console.Console) bool {
			return strings.Contains(c.Try("relay-0 relay status --dir $relay-0").Stdout, "resting: ")
		}
		t.Run(name, func(t *testing.T) {
			play(t, func(c console.Console, id string, holder *cluster.Node) {
				ct.Must(c.AddRelays(c.Context(), 1))(c)
				c.Shut(holder)
				c.Set(holder, terms())
				c.Restart(holder) // a crash does not end the grace
				c.Await("it rests", 10*time.Minute, func() bool { return rests(c) })
				console.Equal(c, "the lots that were handed on", distinctLots(c.Relays()[1:]), distinctLots(c.Relays()))
				c.Receives("bob", id, "film")
			})
		})
		t.Run(name+", and nobody takes them", func(t *testing.T) {
			play(t, func(c console.Console, _ string, holder *cluster.Node) {
				c.Shut(holder)
				c.Set(holder, terms())
				time.Sleep(11 * time.Minute)
				console.Equal(c, "whether it rests", rests(c), true)
				c.Restart(holder)
				time.Sleep(5 * time.Second)
				console.Equal(c, "whether it rests after a restart", rests(c), true)
			})
		})
	}
}
