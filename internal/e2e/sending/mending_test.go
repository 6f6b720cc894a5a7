package sending

import (
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/kit/memnet"
)

func TestARepeatedSendMakesGoodWhatTheRelaysHaveLost(t *testing.T) {
	t.Parallel()
	t.Run("a holder has died", func(t *testing.T) {
		console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
			c.Send("film", 1e6, "--to bob")
			lots := c.Relays()[0].SignedLots()
			ct.Must(c.AddRelays(c.Context(), 3))(c)
			c.Destroy(c.Relays()[0])
			c.Do("alice send ./film --to bob --timeout 30s")
			for lot := range lots {
				holders := slices.DeleteFunc(c.Relays(), func(relay *cluster.Node) bool { return relay.SignedLots()[lot] == "" })
				console.Equal(c, fmt.Sprint("whether lot ", lot, " has three copies"), len(holders) >= 3, true)
			}
		})
	})
	t.Run("every header is zeroed", func(t *testing.T) {
		console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
			id := c.Send("film", 3e6, "--to bob")
			c.Kill(c.Relays()...)
			c.Spoil(console.Lots(c.Relays()...), func(lot []byte) { clear(lot[:4096]) })
			c.Restart(c.Relays()...)
			time.Sleep(3 * time.Second)
			c.Do("alice send ./film --to bob --timeout 30s")
			c.Receives("bob", id, "film")
		})
	})
	t.Run("half of every lot is spoiled, and the relays have no room for a second copy", func(t *testing.T) {
		console.Play(t, cluster.Options{Relays: 3, Capacity: 24e6}, func(c console.Console) {
			id := c.Send("film", 14e6, "--to bob")
			c.Spoil(console.Lots(c.Relays()...), func(lot []byte) { ct.Must(rand.Read(lot[len(lot)/2:]))(c) })
			ct.Check(c, c.Finish(c.Start("alice send ./film --to bob"), 100*time.Second).Err())
			c.Receives("bob", id, "film")
		})
	})
}

func TestARepeatedSendMeetsTheEndOfItsDelivery(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}}, func(c console.Console) {
		awaitRelease := func(id string) {
			c.Helper()
			c.Await("it is released", time.Minute, func() bool { return c.Status("alice", id).Released })
		}
		for _, end := range []string{"bob receive --out ./", "alice cancel"} { // he finds the file there, and so needs no download and no lease
			c.Case("it ends after "+end+", which came between its read of the record and its call to the holders", func(c console.Console) {
				id := c.Send("film", 1000, "--to bob")
				console.Firewall(c.Relays(), func(caller *memnet.Host) bool { return caller != c.User("alice").Host })
				rerun := c.Start("alice send ./film --to bob")
				time.Sleep(200 * time.Millisecond)
				if c.Do(end, id); end != "alice cancel" {
					c.Do("alice expire --keep 0", id)
				}
				awaitRelease(id)
				c.Runs(rerun)
				console.Firewall(c.Relays(), func(*memnet.Host) bool { return true })
				c.Finish(rerun, 45*time.Second)
			})
		}
		c.Case("the home can still prove the files, though the delivery expired while it uploaded", func(c console.Console) {
			id := c.Send("film", 5e6, "--to bob,carol")
			c.Receives("bob", id, "film")
			time.Sleep(ct.Lease) // until the roster counts as settled
			for _, lot := range c.Glob("$net/relay-*/store/lots/" + id + "-*.lot") {
				ct.Check(c, os.Remove(lot))
			}
			c.Do("alice expire --expires 12s", id)
			c.Says(c.Try("alice send ./film --to bob,carol --limit 100kB --timeout 60s").Stderr, "uploading what is missing")
			awaitRelease(id)
			c.Do("alice proof --with-files --out ./proof", id)
		})
	})
}

func TestASendThatWasStoppedGoesOn(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 4}, func(c console.Console) {
		c.Case("its journal has lost its rows, and the file has changed", func(c console.Console) {
			c.Write("film", 12e6)
			first := c.Start("alice send ./film --to bob --limit 1MB")
			time.Sleep(7 * time.Second)
			c.Runs(first)
			first.Kill()
			rows := c.Glob("$net/users/alice/work/send/*/hashes")[0]
			console.Equal(c, "whether the journal has rows", ct.Must(os.Stat(rows))(c).Size() > 0, true)
			ct.Check(c, os.Truncate(rows, 0))
			c.Spoil(c.Glob("film"), func(film []byte) { ct.Must(rand.Read(film[:2e6]))(c) })
			c.Receives("bob", console.Last[cluster.Transfer](c, "alice send ./film --to bob --timeout 30s").Delivery, "film")
		})
		c.Case("it is very slow, and yet stops in time and names its phase", func(c console.Console) {
			c.Write("film", 20<<20)
			for _, limit := range []string{"2kB", "20kB"} {
				send := c.Start("alice send ./film --to bob --limit", limit)
				c.Await("it says that it uploads", 40*time.Second, func() bool { return strings.Contains("\n"+send.Stderr(), "\nuploading") })
				time.Sleep(20 * time.Second)
				ct.Check(c, send.Signal(os.Interrupt))
				c.Omits(c.Finish(send, time.Second).Stderr, "do not answer")
			}
		})
	})
}

// The rerun is paused in its call to the holders, until the delivery is released.
func TestARepeatedSendMeetsTheReceiptThatEndsItsDelivery(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, TimeScale: 180}, func(c console.Console) {
		id := c.Send("film", 1000, "--to bob --keep 0")
		console.Firewall(c.Relays(), func(caller *memnet.Host) bool { return caller != c.User("alice").Host })
		rerun := c.Start("alice send ./film --to bob --keep 0 --json")
		time.Sleep(200 * time.Millisecond)
		ct.Check(c, rerun.Signal(cluster.Pause))
		c.Do("bob receive --out ./in", id)
		c.Await("it is released", time.Minute, func() bool { return c.Status("alice", id).Released })
		c.Runs(rerun)
		console.Firewall(c.Relays(), func(*memnet.Host) bool { return true })
		ct.Check(c, rerun.Signal(cluster.Resume))
		said := c.Finish(rerun, 45*time.Second).Stdout
		c.Says(said, id)
		c.Says(said, `"delivered":true`)
	})
}

// The rerun warns of the new terms once it has read the record, and before it asks the holders. The test holds it there.
func TestARepeatedSendTakesNoReleaseForALoss(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, TimeScale: 180}, func(c console.Console) {
		id := c.Send("film", 1000, "--to bob")
		c.Do("alice expire --keep 0", id)
		var warnings []string
		ctx, stop := baton.Observe(c.Who("alice").Context(c.Context()), baton.Observer{Warning: func(text string) {
			if warnings = append(warnings, text); len(warnings) == 1 {
				c.Do("bob receive --out ./in", id)
				c.Await("it is released", time.Minute, func() bool { return c.Status("alice", id).Released })
			}
		}})
		sent, err := ct.Client(c, c.Who("alice")).Send(ctx, baton.SendOptions{Paths: []string{c.Path("film")}, To: baton.Who{People: []string{"bob"}}})
		stop()
		ct.Check(c, err)
		console.Equal(c, "the warnings", strings.Join(warnings, "\n"), "delivery "+id[:12]+" keeps the terms that you have given it since it was sent")
		console.Equal(c, "the delivery", sent.Delivery.String(), id)
		console.Equal(c, "whether it is delivered", sent.Delivered, true)
	})
}
