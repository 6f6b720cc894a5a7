package sending

import (
	"os"
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

const howToHeal = "can run `baton heal`, which uploads only what is missing"

func awaitVerdict(c console.Console, id string, want baton.Verdict) {
	c.Helper()
	c.Await("the delivery is "+string(want), 15*time.Minute, func() bool { return c.Custody("alice", id).Verdict == want })
}

// No rule tells a holder that is silent from one that is gone.
func TestALostDeliveryIsSafeAgainWhenItsHoldersReturn(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 4}, func(c console.Console) {
		id := c.Send("film", 1e5, "--to bob")
		time.Sleep(10 * time.Minute)
		frozen := time.Now()
		c.Freeze(c.Relays()...)
		console.Equal(c, "the verdict while they are on the roster", c.Custody("alice", id).Verdict, baton.Unknown)
		awaitVerdict(c, id, baton.Lost)
		time.Sleep(10 * time.Minute)
		held := c.Custody("bob", id)
		c.Says(held.Text, "are silent and may return")
		_, text, _ := strings.Cut(held.Checked.Text, "are silent, the last of them since ")
		if since := ct.Must(time.Parse("2006-01-02 15:04 MST", text))(c).Sub(frozen); since < -time.Minute || since > 5*time.Minute {
			c.Errorf("they fell silent at %v, and it says: %s", frozen, held.Checked.Text)
		}
		c.Says(c.Do("alice status", id), text)
		c.Thaw(c.Relays()...)
		awaitVerdict(c, id, baton.Safe)
		c.Receives("bob", id, "film")
	})
}

func TestSilentHoldersDoNotHoldUpAnAdd(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol", "dave"}}, func(c console.Console) {
		id := c.Send("film", 1e5, "--to bob")
		c.Freeze(c.Relays()...)
		began := time.Now()
		_, _, err := ct.Client(c, c.User("alice")).Add(c.User("alice").Context(c.Context()), id, baton.Who{People: []string{"carol"}})
		ct.Check(c, err)
		byProgram := time.Since(began)
		c.Says(c.Do("alice add", id, "--to dave"), "\ndave ")
		if byCommand := time.Since(began) - byProgram; byProgram > time.Second || byCommand > 4*time.Second {
			c.Errorf("a program waited %v, and the command %v", byProgram, byCommand)
		}
	})
}

// A version that borrows can't upload what its lender has lost.
func TestALostCorrectionIsHealedByAnotherVersion(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		c.Write("film", 20e6)
		v1, holders := console.Last[baton.Handoff](c, "alice send ./film --to bob").Delivery.String(), c.Relays()
		ct.Check(c, os.Truncate(c.Path("film"), 19e6))
		v2 := console.Last[baton.Handoff](c, "alice send ./film --replaces", v1).Delivery.String()
		c.Destroy(holders...)
		ct.Must(c.AddRelays(c.Context(), 3))(c)
		awaitVerdict(c, v2, baton.Lost)
		ct.Fails(c, c.Try("alice send ./film --replaces", v1), 1, "send the files with --replaces "+v2[:12])
		c.Receives("bob", console.Last[baton.Handoff](c, "alice send ./film --replaces", v2[:12]).Delivery.String(), "film")
	})
}

func TestEveryoneIsToldHowToHealALostDelivery(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol", "dave"}}, func(c console.Console) {
		const size = 8e6
		id, holders := c.Send("film", size, "--to bob"), c.Relays()
		c.Omits(c.Do("alice add", id, "--to dave"), "custody  ")
		c.Destroy(holders...)
		ct.Must(c.AddRelays(c.Context(), 3))(c)
		awaitVerdict(c, id, baton.Lost)
		c.Says(c.Do("alice status", id), howToHeal)
		c.Says(c.Do("alice add", id, "--to carol"), howToHeal)
		gaveUp := c.Try("bob receive", id, "--out ./in --timeout 2m")
		ct.Fails(c, gaveUp, 75, "ask the sender to run `baton heal`")
		c.Omits(gaveUp.Stderr, "doctor")

		tenths := map[int64]bool{}
		ctx, stop := baton.Observe(c.User("alice").Context(c.Context()), baton.Observer{Timeout: time.Minute, Progress: func(p baton.Progress) {
			if p.Phase == "uploading" {
				tenths[p.Done*10/p.Total] = true
			}
		}})
		healed, err := ct.Client(c, c.User("alice")).Send(ctx, baton.SendOptions{Paths: []string{c.Path("film")}, To: baton.Who{People: []string{"bob"}}, Limit: size / 25})
		stop()
		ct.Check(c, err)
		console.Equal(c, "the healed delivery", healed.Delivery.String(), id)
		console.Equal(c, "whether it says that it has healed", healed.Healed, true)
		c.Says(c.Do("alice send ./film --to bob"), "are already in custody")
		if len(tenths) < 7 {
			c.Errorf("an upload of 25 s showed only these tenths: %v", tenths)
		}
		c.Receives("carol", id, "film")
	})
}

func TestTheSameSendAfterTheLastReceiptSaysThatItIsANewDelivery(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		for _, keep := range []string{"--keep 1d", "--keep 0"} {
			c.Case(keep, func(c console.Console) {
				id := c.Send("film", 1e4, "--to bob", keep)
				c.Receives("bob", id, "film")
				if keep == "--keep 0" {
					c.Await("the data is released", 2*time.Hour, func() bool { time.Sleep(time.Minute); return c.Status("alice", id).Released })
				}
				again := c.Try("alice send ./film --to bob --json", keep)
				ct.Fails(c, again, 0, "the earlier delivery "+id[:12]+" seems to have the same files, and every recipient has signed for it; starting a new one\n")
				c.Receives("bob", ct.Must(cluster.Last[baton.Handoff](again))(c).Delivery.String(), "film")
				c.Omits(c.Try("alice send ./film --to bob --again", keep).Stderr, "warning")
			})
		}
	})
}
