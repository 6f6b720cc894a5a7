package hooks

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

type toldEvent struct{ Event, ID, Text, Custody string }

func toldIn(output string) (events []toldEvent) {
	for line := range strings.Lines(output) {
		if e := (toldEvent{}); json.Unmarshal([]byte(line), &e) == nil && e.Event != "" {
			events = append(events, e)
		}
	}
	return events
}

func storyIn(output string) (story string) {
	for _, e := range toldIn(output) {
		story += e.Event + "(" + e.Custody + ") "
	}
	return story
}

func interrupt(c console.Console, watch *cluster.Process) string {
	ct.Check(c, watch.Signal(os.Interrupt))
	return c.Finish(watch, time.Minute).Stdout
}

func TestManyRunsTellTheStoryOfOne(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, TimeScale: 20}, func(c console.Console) {
		const watch = "alice watch --sent --json --overdue 100s --every 2s"
		// Runs with a hook keep their own history. This one mails an event that never comes here.
		const idleHook = "--mail desk@example.org --smtp smtp://127.0.0.1 --mail-events hook_failed"
		c.Send("reel", 1000, "--to bob")
		running, runs := c.Start(watch), ""
		cron := func(period time.Duration) {
			for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(5 * time.Second) {
				runs += c.Try(watch, "--once --timeout 10s ", idleHook).Stdout
			}
		}
		cron(10 * time.Second)
		c.Kill(c.Relays()[0])
		cron(100 * time.Second)
		c.Kill(c.Records()[:2]...)
		cron(70 * time.Second)
		c.Restart(c.Records()[:2]...)
		cron(20 * time.Second)
		const want = "handed_off(safe) short(short) overdue(short) blocked() unblocked() "
		console.Equal(c, "the running watch's story", storyIn(interrupt(c, running)), want)
		console.Equal(c, "the story of the runs", storyIn(runs), want)
	})
}

func TestAnOutageHasItsOwnIDAndEndsInAnyFolder(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		var output string
		for _, out := range []string{"./week1", "./week2"} {
			watch := c.Start("bob watch --from alice --json --every 1s --out", out)
			time.Sleep(3 * time.Second)
			c.Do("bob contact remove alice")
			time.Sleep(3 * time.Second)
			output += interrupt(c, watch)
			c.Do("bob contact add alice", c.User("alice").ID)
		}
		if told := toldIn(output); storyIn(output) != "blocked() unblocked() blocked() " || told[0].ID == told[2].ID {
			c.Errorf("the events are %v", told)
		}
	})
}

func TestADeputysWatchTellsOfADeliveryToWhichSheIsAdded(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}}, func(c console.Console) {
		c.Do("alice deputy add bob")
		watch := c.Start("bob watch --from carol --json --every 1s --out ./in")
		id := c.Send("reel", 1000, "--to carol")
		time.Sleep(5 * time.Second)
		c.Do("alice add --to bob", id)
		time.Sleep(5 * time.Second)
		console.Equal(c, "the story", storyIn(interrupt(c, watch)), "untrusted() ")
	})
}

func TestAnEventsTextHasOnlyTheUsersOwnNames(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}}, func(c console.Console) {
		c.Do("alice deputy add bob")
		id := c.Send("reel", 1000, "--to-link HerLink --to-any HerTeam=carol --to-link HerOldLink")
		c.Do("bob add --to-link HisLink", id)
		c.Do("bob revoke --to HerOldLink", id)
		time.Sleep(5 * time.Second)
		for who, names := range ct.InOrder(map[string][]string{"alice": {"His", "HerLink", "HerTeam", "HerOldLink"}, "bob": {"Her", "HisLink"}}) {
			var texts string
			for _, e := range toldIn(c.Do(who, "watch --sent --once --json --overdue 1s")) {
				texts += e.Text + "\n"
			}
			c.Omits(texts, names[0])
			for _, own := range names[1:] {
				c.Says(texts, own)
			}
		}
	})
}

func TestOneRunKeepsItsTimeoutWhileTheNodesHang(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		c.Freeze(c.Records()...)
		for _, what := range []string{"--sent", "--from alice --out ./in"} {
			ct.Fails(c, c.Finish(c.Start("bob watch --once --timeout 3s", what), 5*time.Second), 75)
		}
	})
}

func TestAWatchThatBeginsOfflineTellsOfAnExpiry(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		id := c.Send("reel", 1000, "--to bob --expires 20s")
		time.Sleep(3 * time.Second)
		c.User("bob").Host.CutOff()
		running := c.Start("bob watch --from alice --json --out ./running")
		ct.Fails(c, c.Try("bob watch --from alice --out ./cron --once --timeout 3s"), 75)
		c.Await("the expiry", 5*time.Minute, func() bool { return c.Status("alice", id).Released })
		c.User("bob").Host.Reconnect()
		time.Sleep(time.Minute)
		c.Says(storyIn(interrupt(c, running)), "ended")
		c.Says(storyIn(c.Try("bob watch --from alice --out ./cron --once --json").Stdout), "ended")
	})
}

func TestASendersWatchThatBeginsOfflineTellsWhatHappensLater(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		old := c.Send("old", 1000, "--to bob")
		c.Receives("bob", old, "old")
		signed, lapsing := c.Send("signed", 1000, "--to bob"), c.Send("reel", 1000, "--to bob --expires 20s")
		time.Sleep(3 * time.Second)
		c.User("alice").Host.CutOff()
		running := c.Start("alice watch --sent --json")
		time.Sleep(3 * time.Second)
		c.Receives("bob", signed, "signed")
		c.Await("the expiry", 5*time.Minute, func() bool { return c.Status("bob", lapsing).Released })
		c.User("alice").Host.Reconnect()
		time.Sleep(time.Minute)
		output := interrupt(c, running)
		c.Says(storyIn(output), "expired")
		c.Says(storyIn(output), "delivered")
		c.Omits(output, old)
	})
}

func TestTheTimeBetweenTwoRunningWatchesIsNoOutage(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, TimeScale: 10}, func(c console.Console) {
		c.User("bob").Host.CutOff()
		for _, want := range []string{"", "blocked() "} { // an outage counts after a minute
			watch := c.Start("bob watch --from alice --json --every 1s --out ./in")
			time.Sleep(55 * time.Second)
			console.Equal(c, "the story", storyIn(interrupt(c, watch)), want)
		}
		for range 2 {
			watch := c.Start("bob watch --sent --json --every 1s")
			time.Sleep(25 * time.Second)
			console.Equal(c, "the story of a blip", storyIn(interrupt(c, watch)), "")
			time.Sleep(70 * time.Second)
		}
	})
}
