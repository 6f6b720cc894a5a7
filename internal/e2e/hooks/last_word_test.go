package hooks

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/kit/memnet"
)

type printedEvent struct{ Event, Delivery, Path string }

// lastPrinted returns the last event that a watch has printed about a delivery, however it exited.
func lastPrinted(c console.Console, id string, watch cluster.Result) (last printedEvent) {
	c.Helper()
	watch.Code = 0
	for _, event := range ct.Must(cluster.Lines[printedEvent](watch))(c) {
		if event.Delivery == id {
			last = event
		}
	}
	return last
}

func TestTheLastEventOfADeliveryIsTrue(t *testing.T) {
	const watch = "bob watch --from alice --out ./in --json"
	console.Play(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}}, func(c console.Console) {
		c.Case("one who was added again hears of an expiry that the watch missed", func(c console.Console) {
			id := c.Send("film", 1000, "--to bob,carol")
			c.Do("alice revoke", id, "--to bob")
			c.Do(watch, "--once")
			c.Do("alice add", id, "--to bob")
			c.Do("alice expire", id, "--expires 3s")
			c.Await("it has expired", 90*time.Second, func() bool { return c.Status("bob", id).Standing == "expired" })
			missed := c.Try(watch, "--once")
			ct.Fails(c, missed, 3)
			console.Equal(c, "the last event", lastPrinted(c, id, missed).Event, "ended")
		})
		c.Case("a stray file is not taken for the package", func(c console.Console) {
			id := c.Send("film", 5e6, "--to bob")
			running := c.Start(watch, "--limit 100kB")
			c.Await("it downloads", 20*time.Second, func() bool { return len(c.Glob("in/*/.baton-*")) > 0 })
			ct.Check(c, os.WriteFile(filepath.Join(filepath.Dir(c.Glob("in/*/.baton-*")[0]), ".DS_Store"), []byte("finder"), 0o600))
			ct.Check(c, running.Signal(os.Interrupt))
			c.Finish(running, time.Minute)
			c.Do("alice cancel", id)
			console.Equal(c, "the last event", lastPrinted(c, id, c.Try(watch, "--once")), printedEvent{"ended", id, ""})
		})
		c.Case("a download stops once its sender is no longer trusted", func(c console.Console) {
			c.Do("bob group add clients alice carol")
			running := c.Start("bob watch --from @clients --out ./in --every 500ms --limit 500kB --json")
			id := c.Send("film", 5e6, "--to bob")
			c.Await("it downloads", 20*time.Second, func() bool { return len(c.Glob("in/*/.baton-*")) > 0 })
			c.Do("bob group remove clients alice")
			time.Sleep(30 * time.Second)
			c.Omits(running.Kill().Stdout, `"received"`)
			console.Equal(c, "whether Bob has signed", c.Status("alice", id).Recipients[0].Standing == "complete", false)
			c.Do("alice cancel", id)
		})
		c.Case("a watch that stopped after its receipt tells of the files in its next folder", func(c console.Console) {
			c.User("bob").Host.SetLine(memnet.Line{Delay: 100 * time.Millisecond}) // so that Alice sees his receipt before he knows that it counts
			id := c.Send("film", 1000, "--to bob")
			running := c.Start("bob watch --from alice --out ./disk1 --mhl --json")
			for began := time.Now(); c.Status("alice", id).Standing != "delivered"; {
				console.Equal(c, "whether a minute has passed", time.Since(began) > time.Minute, false)
			}
			ct.Check(c, running.Signal(os.Interrupt))
			console.Equal(c, "the first watch's last event", lastPrinted(c, id, c.Finish(running, time.Minute)).Event, "arrived")
			told := lastPrinted(c, id, c.Try("bob watch --from alice --out ./disk2 --mhl --json --once"))
			console.Equal(c, "the second watch's last event", told.Event, "received")
			console.Equal(c, "what is at its path", string(ct.Must(os.ReadFile(told.Path))(c)), c.Read("film"))
		})
		c.Case("files that arrive just as their recipient is revoked are named", func(c console.Console) {
			const delay = 20 * time.Millisecond
			c.User("bob").Host.SetLine(memnet.Line{Delay: delay})
			// The revocation comes a little later each time, until it comes after the watch has ended.
			for after, late := time.Duration(0), false; !late; after += delay {
				id := c.Send(fmt.Sprint("film", after), 1000, "--to bob")
				running := c.Start(watch, "--once")
				time.Sleep(after)
				c.Do("alice revoke", id, "--to bob")
				watched := c.Finish(running, 2*time.Minute)
				if files := c.Glob(fmt.Sprint("in/*/film", after)); len(files) > 0 {
					c.Says(watched.Stdout, fmt.Sprintf(`"path":%q`, files[0]))
				}
				late = watched.Wall < after
			}
		})
		c.Case("a wait tells of each revocation, and of a receipt that counts again", func(c console.Console) {
			id, alice := c.Send("film", 1000, "--to bob,carol"), c.User("alice")
			var told []string
			hooks := baton.Hooks{Func: func(_ context.Context, e baton.Event) error {
				if e.Recipient != nil && e.Recipient.Name == "bob" && (e.Kind == baton.EventSigned || len(told) > 0) {
					told = append(told, string(e.Kind))
				}
				return nil
			}}
			client, ended := ct.Client(c, alice), make(chan error, 1)
			ctx, cancel := context.WithTimeout(alice.Context(c.Context()), 5*time.Minute)
			defer cancel()
			go func() { _, err := client.Wait(ctx, id, baton.WaitOptions{Hooks: hooks}); ended <- err }()
			c.Receives("bob", id, "film")
			for _, edit := range []string{"revoke", "add", "revoke", "add"} {
				time.Sleep(6 * time.Second) // a wait looks at least every 5 s
				c.Do("alice", edit, id, "--to bob")
			}
			time.Sleep(6 * time.Second)
			c.Receives("carol", id, "film")
			ct.Check(c, <-ended)
			console.Equal(c, "what was told of Bob", strings.Join(told, " "), "signed revoked signed revoked signed")
		})
	})
}
