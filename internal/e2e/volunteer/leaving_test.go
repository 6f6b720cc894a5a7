package volunteer

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/kit/memnet"
)

func TestADrainEndsThoughItsRelayIsNotAsItWas(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 7}, func(c console.Console) {
		c.Case("it has another address from its next start", func(c console.Console) {
			c.Do("relay-0 relay set --dir $relay-0 --addr", c.Relays()[0].Host.Addr(7100))
			c.Do("relay-0 relay drain --dir $relay-0 --timeout 15s")
		})
		c.Case("its volunteer is withdrawn", func(c console.Console) {
			c.Do("operator network withdraw --dir $net volunteer-3 --undrained")
			time.Sleep(50 * time.Second)
			c.Do("relay-3 relay drain --dir $relay-3 --timeout 45s")
		})
	})
}

func TestADrainEndsOnAPoorLine(t *testing.T) {
	t.Parallel()
	drains := func(c console.Console, leaver *cluster.Node) {
		c.Helper()
		time.Sleep(10 * time.Second)
		ct.Check(c, c.Finish(c.Start(leaver.Name, "relay drain --dir", leaver.Dir), 400*time.Second).Err())
	}
	t.Run("its audits share a low download limit", func(t *testing.T) {
		console.Play(t, cluster.Options{Relays: 24}, func(c console.Console) {
			c.Send("film", 70e6, "--to bob")
			leaver := c.Fullest(1)[0]
			c.Set(leaver, "--download-limit 500kbit")
			drains(c, leaver)
		})
	})
	t.Run("it alone can't reach another holder", func(t *testing.T) {
		console.Play(t, cluster.Options{Relays: 5}, func(c console.Console) {
			c.Send("film", 20e6, "--to bob")
			fullest := c.Fullest(2)
			console.Firewall(fullest[1:], func(caller *memnet.Host) bool { return caller != fullest[0].Host })
			c.Restart(fullest[0])
			drains(c, fullest[0])
		})
	})
}

func TestALinkToNothingDoesNotPassForAStore(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 5}, func(c console.Console) {
		c.Shut(c.Relays()[:2]...)
		for _, link := range []string{"$relay-0/store", "$relay-1/store/lots"} {
			ct.Check(c, os.RemoveAll(c.Path(link)))
			ct.Check(c, os.Symlink(c.Path("absent-drive/folder"), c.Path(link)))
		}
		ct.Check(c, c.Relays()[1].Start())
		time.Sleep(time.Minute)
		for _, command := range []string{"drain --dir $relay-1 --timeout 200s", "restore --dir $relay-0", "restore --dir $relay-1"} {
			run := c.Try("relay-1 relay", command)
			if run.Code != 0 {
				c.Says(run.Stdout+run.Stderr, "is a link to")
			}
			for _, allIsWell := range []string{"safe to", "in place", "new marker"} {
				c.Omits(run.Stdout+run.Stderr, allIsWell)
			}
		}
	})
}

func TestARestingRelayDoesNotGiveWayToACopyOfItself(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 1}, func(c console.Console) {
		original := c.Relays()[0]
		c.Do("relay-0 relay backup --dir $relay-0 --out ./backup")
		id := c.Send("film", 1e5, "--to bob --copies 1")
		c.SetOldHours(original, console.Hours(100*time.Second, 10*time.Hour))
		c.Await("it rests", 30*time.Second, func() bool { return c.Relay("relay-0").Resting != "" })
		time.Sleep(5 * time.Second)
		c.Do("alice relay restore --dir ./copy --from ./backup")
		addr := c.User("alice").Host.Addr(7001)
		c.Do("alice relay set --dir ./copy --addr", addr, "--listen", addr)
		later := c.Finish(c.Start("alice relay run --dir ./copy"), 3*time.Minute)
		ct.Fails(c, later, 1, "a copy of this relay is already running")
		time.Sleep(2 * time.Minute)
		console.Equal(c, "whether the original runs", original.Alive(), true)
		c.Receives("bob", id, "film")
	})
}

func TestASendIsHandedOffOrToldOfTheVolunteersHours(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 5}, func(c console.Console) {
		sendsAfter := func(c console.Console, withHours []*cluster.Node, flags string) {
			for _, relay := range withHours {
				c.Set(relay, console.Hours(-5*time.Hour, 5*time.Hour))
			}
			time.Sleep(20 * time.Second)
			c.Write("note", 1000)
			if run := c.Try("alice send ./note --to bob --timeout 60s", flags); run.Code != 0 {
				c.Says(strings.ReplaceAll(run.Stderr, c.Path("note"), ""), "hour")
			}
		}
		c.Case("one of three allowed relays has hours", func(c console.Console) {
			sendsAfter(c, c.Relays()[:1], "--volunteers "+ct.Volunteers(c, 0, 1, 2))
		})
		c.Case("all have the same hours", func(c console.Console) { sendsAfter(c, c.Relays(), "") })
	})
}

// leaveOfTheMonth restarts relay-0 with a monthly limit of which so many bytes are left. A relay holds back 1% of its limit.
func leaveOfTheMonth(c console.Console, bytes int64) {
	c.Helper()
	limit := (c.Relay("relay-0").MonthBytes + bytes) * 100 / 99
	c.Shut(c.Relays()[0])
	c.Set(c.Relays()[0], fmt.Sprintf("--monthly-limit %dB", limit))
	time.Sleep(5 * time.Second)
}

// spendOfTheMonth has relay-0 move more than the lowest monthly limit, and leaves it empty.
func spendOfTheMonth(c console.Console) {
	c.Helper()
	id := c.Send("large", 110e6, "--to bob --copies", strconv.Itoa(len(c.Relays())))
	c.Do("alice cancel", id)
	c.Await("it is empty", time.Minute, func() bool { return c.Relay("relay-0").Lots == 0 })
}

func TestTheLastOfAMonthlyLimit(t *testing.T) {
	t.Parallel()
	t.Run("goes to the recipient if nobody can take the lots", func(t *testing.T) {
		console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
			id := c.Send("film", 60e6, "--to bob")
			c.Kill(c.Relays()[1:]...)
			leaveOfTheMonth(c, c.Relay("relay-0").Used*6/5)
			c.Do("bob receive --out ./in --timeout 150s", id)
			c.Same("in/film", "film")
		})
	})
	t.Run("is not spent by a crowd within a second", func(t *testing.T) {
		crowd := []string{"u1", "u2", "u3", "u4", "u5", "u6"}
		console.Play(t, cluster.Options{Relays: 4, Users: append([]string{"alice", "bob"}, crowd...)}, func(c console.Console) {
			c.Do("alice cancel", c.Send("large", 100e6, "--to bob --copies 1 --volunteers", ct.Volunteers(c, 0)))
			c.Kill(c.Relays()[1:]...)
			time.Sleep(3 * time.Minute)
			id := c.Send("film", 6e6, "--copies 1 --to", strings.Join(crowd, ",")+",bob")
			c.Restart(c.Relays()[1:]...)
			leaveOfTheMonth(c, 20e6)
			for _, user := range crowd {
				c.Start(user+" receive --out ./"+user, id)
			}
			c.Await("it rests", time.Hour, func() bool { // for a moment between work and rest it does not answer
				return strings.Contains(c.Try("relay-0 relay status --dir $relay-0").Stdout, "resting: ")
			})
			c.Receives("bob", id, "film")
		})
	})
	t.Run("is not spent by the polls of a waiting drain", func(t *testing.T) {
		console.Play(t, cluster.Options{Relays: 1}, func(c console.Console) {
			spendOfTheMonth(c)
			id := c.Send("film", 1e4, "--to bob --copies 1")
			leaveOfTheMonth(c, 2e6)
			drain := c.Start("relay-0 relay drain --dir $relay-0")
			time.Sleep(200 * time.Second)
			c.Runs(drain)
			c.Receives("bob", id, "film")
		})
	})
	t.Run("is not needed to end the drain of an empty relay", func(t *testing.T) {
		console.Play(t, cluster.Options{Relays: 2}, func(c console.Console) {
			spendOfTheMonth(c)
			c.Shut(c.Relays()[0])
			c.Set(c.Relays()[0], "--monthly-limit 100MB")
			c.Await("it rests", 10*time.Second, func() bool { return c.Relay("relay-0").Resting != "" })
			ct.Check(c, c.Finish(c.Start("relay-0 relay drain --dir $relay-0"), time.Minute).Err())
		})
	})
}
