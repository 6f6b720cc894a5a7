package receiving

import (
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

// loseEveryLot gives relays new disks.
func loseEveryLot(c console.Console, id string, relays []*cluster.Node) {
	c.Helper()
	c.Destroy(relays...)
	for _, relay := range relays {
		c.Do(relay.Name, "relay restore --dir", relay.Dir)
	}
	c.Restart(relays...)
	c.Await("it is lost", 200*time.Second, func() bool { return c.Custody("bob", id).Verdict == "lost" })
}

func endsAsLost(c console.Console, id string) {
	c.Helper()
	ct.Fails(c, c.Finish(c.Start("bob receive --out ./in", id), time.Minute), 4)
}

func TestAReceiveOfLostDataWaitsForNoRelayThatHasLeftForGood(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(console.Console){
		"withdrawn": func(c console.Console) { c.Do("operator network withdraw --dir $net volunteer-3 --undrained") },
		"drained":   func(c console.Console) { c.Do("relay-3 relay drain --dir $relay-3 --timeout 60s") },
		"drained while it rests": func(c console.Console) {
			c.Shut(c.Node("relay-3"))
			c.Set(c.Node("relay-3"), console.Hours(2*time.Hour, 4*time.Hour))
			c.Await("it rests", time.Minute, func() bool { return c.Relay("relay-3").Resting != "" })
			time.Sleep(160 * time.Second)
			c.Do("relay-3 relay drain --dir $relay-3 --timeout 30s")
			time.Sleep(200 * time.Second) // until the roster has dropped it
		},
	} {
		t.Run(name, func(t *testing.T) {
			console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
				id := c.Send("film", 1e6, "--to bob")
				idle := ct.Must(c.AddRelays(c.Context(), 1))(c)
				leave(c)
				console.Equal(c, "the number of its lots", len(console.Lots(idle...)), 0)
				loseEveryLot(c, id, c.Relays()[:3])
				endsAsLost(c, id)
			})
		})
	}
	t.Run("withdrawn, while three copies are ruined and a fourth is gone", func(t *testing.T) {
		console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
			id := c.Send("film", 1e6, "--to bob")
			fourth := ct.Must(c.AddRelays(c.Context(), 1))(c)
			c.Do("relay-0 relay drain --dir $relay-0 --timeout 60s")
			time.Sleep(3 * time.Second)
			c.Do("relay-0 relay drain --dir $relay-0 --cancel")
			c.Restart(c.Relays()[0])
			c.Await("four hold it", time.Minute, func() bool { return len(c.Custody("alice", id).Holders) == 4 })
			ct.Must(c.AddRelays(c.Context(), 1))(c)
			c.Do("operator network withdraw --dir $net volunteer-4 --undrained")
			c.Spoil(console.Lots(c.Relays()[:3]...), func(lot []byte) { ct.Must(rand.Read(lot[3*4096:]))(c) })
			for _, lot := range console.Lots(fourth...) {
				ct.Check(c, os.Remove(lot))
			}
			endsAsLost(c, id)
		})
	})
}

func TestAReceiveOfLostDataWaitsThreeDaysForARelayThatMayReturn(t *testing.T) {
	const timeScale = 3600
	console.Play(t, cluster.Options{Relays: 3, TimeScale: timeScale}, func(c console.Console) {
		id := c.Send("film", 1e6, "--to bob")
		time.Sleep(2 * time.Second)
		c.Kill(ct.Must(c.AddRelays(c.Context(), 1))(c)...)
		loseEveryLot(c, id, c.Relays()[:3])
		receive, words := c.Start("bob receive --out ./in", id), c.Custody("alice", id)
		console.Equal(c, "what the sender is told", words.Verdict, "lost")
		c.Await("the recipient is told the same", 40*time.Second, func() bool { return strings.Contains(receive.Stderr(), words.Text) })
		run := c.Finish(receive, 200*time.Second)
		ct.Fails(c, run, 75)
		console.Equal(c, "whether it waited three days", run.Wall >= 72*time.Hour/timeScale, true)
		console.Equal(c, "whether Bob has failed on record", c.Status("alice", id).Recipients[0].State == "failed", false)
	})
}

func TestADownloadEndsWhenItsLinkIsRevokedAndItsOwnerIsNamed(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 4}, func(c console.Console) {
		c.Write("film", 30e6)
		sent := console.Last[struct {
			Delivery string
			Links    []struct{ Link string }
		}](c, "alice send ./film --to-link North")
		receive := c.Start("bob receive --out ./in --limit 700kB", sent.Links[0].Link)
		time.Sleep(3 * time.Second)
		c.Do("alice add --to bob", sent.Delivery)
		c.Do("alice revoke --to North", sent.Delivery)
		if run := c.Finish(receive, 130*time.Second); run.Code != 0 {
			ct.Fails(c, run, 3)
		}
	})
}

// Bob's machine sleeps through his revocation. Two record nodes that are down leave no quorum, and five leave nobody to ask.
func TestRelaysRefuseARevokedRecipientAfterARestart(t *testing.T) {
	t.Parallel()
	for _, down := range []int{2, 5} {
		t.Run(fmt.Sprint(down, " record nodes are down"), func(t *testing.T) {
			console.Play(t, cluster.Options{Relays: 4}, func(c console.Console) {
				id := c.Send("reel", 12e6, "--to bob")
				receive := pausedDownload(c, id, "900kB")
				c.Do("alice revoke --to bob", id)
				time.Sleep(15 * time.Second)
				c.Shut(c.Records()[:down]...)
				c.Shut(c.Relays()...)
				c.Restart(c.Relays()...)
				time.Sleep(2 * time.Second)
				wantRefusedByTheRelays(c, receive)
			})
		})
	}
}
