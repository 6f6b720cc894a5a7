package releases

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

var threeUsers = cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}}

// arrives waits for a receive of "film" into "in".
func arrives(c console.Console, receive *cluster.Process) {
	c.Helper()
	ct.Check(c, c.Finish(receive, 5*time.Minute).Err())
	c.Same("in/film", "film")
}

func TestNoOtherReceiveWithItsKeyEndsADownloadPastTheExpiry(t *testing.T) {
	console.Play(t, threeUsers, func(c console.Console) {
		for _, other := range []struct {
			name, line string
			code       int
			signed     bool // before the slow download
		}{
			{"one that fails", "bob receive --out ./film/notes/in", 5, false},
			{"one that signs", "bob receive --out ./first", 0, false},
			{"one that signs in another home", "laptop receive --out ./first", 0, false},
			{"the first one again", "bob receive --out ./first", 0, true},
			{"one of a single file", "bob receive --out ./part --only notes", 0, true},
			{"one of a single file in another home", "laptop receive --out ./part --only notes", 0, true},
		} {
			c.Case(other.name, func(c console.Console) {
				c.Write("film/picture", 3e6)
				c.Write("film/notes", 2)
				id := console.Last[cluster.Transfer](c, "alice send ./film --to bob,carol --expires 10s").Delivery
				if other.signed {
					c.Do("bob receive --out ./first", id)
				}
				ct.Check(c, os.CopyFS(c.Who("laptop").Home, os.DirFS(c.User("bob").Home)))
				slow := c.Start("bob receive --out ./in --limit 50kB --timeout 60s", id)
				time.Sleep(18 * time.Second)
				ct.Fails(c, c.Try(other.line, id), other.code)
				time.Sleep(15 * time.Second)
				c.Runs(slow)
				console.Equal(c, "released", c.Status("alice", id).Released, false)
				arrives(c, slow)
			})
		}
	})
}

func TestADownloadKeepsTheDataWhenItsTermChanges(t *testing.T) {
	console.Play(t, threeUsers, func(c console.Console) {
		c.Case("the sender sets an expiry that comes before Bob's next 5%", func(c console.Console) {
			id := c.Send("film", 25e6, "--to bob")
			slow := c.Start("bob receive --out ./in --limit 50kB", id)
			time.Sleep(4 * time.Second)
			c.Do("alice expire --expires 15s", id)
			time.Sleep(50 * time.Second)
			ct.Check(c, slow.Signal(os.Interrupt))
			ct.Fails(c, c.Finish(slow, time.Minute), 130)
			arrives(c, c.Start("bob receive --out ./in --timeout 20s", id))
		})
		c.Case("Bob has signed, and his claim of a link completes the delivery", func(c console.Console) {
			c.Write("film", 3e6)
			sent := console.Last[struct {
				Delivery string
				Links    []struct{ Link string }
			}](c, "alice send ./film --to bob --to-link Archive --keep 0")
			c.Receives("bob", sent.Delivery, "film")
			arrives(c, c.Start("bob receive --out ./in --limit 100kB --timeout 60s", sent.Links[0].Link))
		})
		c.Case("the record moves to five new nodes, which ran before the approvals", func(c console.Console) {
			old, change := c.Records(), "operator network change --dir $net"
			for _, node := range old {
				change += " --remove " + node.Addr + " --add " + c.NewRecord("$net/next.json").Card()
			}
			c.Do(change)
			id := c.Send("film", 3e6, "--to bob --expires 4s")
			slow := c.Start("bob receive --out ./in --limit 50kB", id)
			time.Sleep(8 * time.Second)
			c.Restart(c.Records()[5:]...)
			time.Sleep(3 * time.Second)
			for _, node := range old {
				c.Do(node.Name, "record approve $net/next.json --dir", node.Dir)
			}
			arrives(c, slow)
			c.Says(c.Records()[5].LogTail(1e6), "caught up")
		})
	})
}

func TestAReceiveThatWaitsForItsHoldersKeepsTheData(t *testing.T) {
	console.Play(t, threeUsers, func(c console.Console) {
		c.Case("it is to write a hash list", func(c console.Console) {
			id := c.Send("film", 1e6, "--to bob --expires 40s")
			c.Freeze(c.Relays()...)
			receive := c.Start("bob receive --out ./in --mhl ./film.mhl", id)
			time.Sleep(55 * time.Second)
			c.Thaw(c.Relays()...)
			arrives(c, receive)
		})
		beginsJustBefore := func(c console.Console, id string, end time.Time) {
			c.Freeze(c.Relays()...)
			time.Sleep(time.Until(end) - 3*time.Second)
			receive := c.Start("bob receive --out ./in", id)
			time.Sleep(10 * time.Second)
			c.Thaw(c.Relays()...)
			arrives(c, receive)
		}
		c.Case("it begins just before the expiry", func(c console.Console) {
			id := c.Send("film", 3e6, "--to bob --expires 30s")
			beginsJustBefore(c, id, c.Status("alice", id).Expires)
		})
		c.Case("it begins just before the expiry, after a try that failed", func(c console.Console) {
			id := c.Send("film", 3e6, "--to bob")
			c.Write("taken/film/notes", 10)
			ct.Fails(c, c.Try("bob receive --out ./taken", id), 5)
			c.Do("alice expire --expires 30s", id)
			beginsJustBefore(c, id, c.Status("alice", id).Expires)
		})
		c.Case("it begins just before the end of --keep", func(c console.Console) {
			id := c.Send("film", 3e6, "--to bob")
			c.Receives("bob", id, "film")
			c.Do("alice expire --keep 30s", id)
			beginsJustBefore(c, id, c.Status("alice", id).KeptUntil)
		})
		c.Case("it signs progress in its first seconds only if the end is near", func(c console.Console) {
			near, far := c.Send("near", 1e6, "--to bob --expires 20m"), c.Send("far", 1e6, "--to bob --expires 20d")
			c.Freeze(c.Relays()...)
			for _, id := range []string{near, far} {
				receive := c.Start("bob receive --out ./in", id)
				time.Sleep(3 * time.Second)
				receive.Kill()
				console.Equal(c, "whether Bob is receiving", c.Status("alice", id).Recipients[0].State == "receiving", id == near)
			}
		})
	})
}

// A lease lasts 30 s here, and the last holder rests for 70.
func TestAReceiveKeepsTheDataWhileTheLastHolderRests(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, TimeScale: 60}, func(c console.Console) {
		id := c.Send("film", 1e6, "--to bob --expires 25s")
		c.Destroy(c.Relays()[1:]...)
		back := time.Now().Add(70 * time.Second).Truncate(time.Second)
		c.SetOldHours(c.Relays()[0], console.Hours(70*time.Second, 2*time.Hour))
		arrives(c, c.Start("bob receive --out ./in --timeout 150s", id))
		console.Equal(c, "whether the relay has kept its hours", time.Now().After(back), true)
	})
}

// A lease lasts 30 s here.
func TestAWatchKeepsTheDataBetweenItsTries(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, TimeScale: 60, Users: threeUsers.Users}, func(c console.Console) {
		watchGetsIt := func(c console.Console) {
			c.Helper()
			c.Await("the watch has it", 90*time.Second, func() bool { return len(c.Glob("in/*/film")) == 1 })
			c.Same(filepath.Join("in", filepath.Base(filepath.Dir(c.Glob("in/*/film")[0])), "film"), "film")
		}
		c.Case("its pauses grow longer than a lease", func(c console.Console) {
			c.Send("film", 1e6, "--to carol --expires 40s")
			c.Freeze(c.Relays()...)
			defer c.Start("carol watch --from alice --out ./in --every 1s --timeout 8s").Kill()
			time.Sleep(150 * time.Second)
			c.Thaw(c.Relays()...)
			watchGetsIt(c)
		})
		c.Case("Bob receives it by hand in a pause", func(c console.Console) {
			id := c.Send("film", 1e6, "--to bob --expires 10s")
			c.Freeze(c.Relays()...)
			watch := c.Start("bob watch --from alice --out ./in --every 10s --timeout 12s")
			c.Await("a try has failed", time.Minute, func() bool { return strings.Contains(watch.Stderr(), "tried again") })
			c.Thaw(c.Relays()...)
			c.Receives("bob", id, "film")
			watchGetsIt(c)
		})
	})
}

// A lease lasts 10 s here. The test holds the folder's lock, as a slow merge would.
func TestAMergeThatWaitsForItsTurnOutlastsTheExpiry(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, TimeScale: 180}, func(c console.Console) {
		c.Write("film/sound", 1e6)
		c.Write("in/film/notes", 5)
		lock := flock.New(c.Path("in/film"), flock.SetFlag(os.O_RDONLY))
		ct.Need(c, lock.Lock())
		id := console.Last[cluster.Transfer](c, "alice send ./film --to bob --expires 6s").Delivery
		merge := c.Start("bob receive --out ./in --add-beside", id)
		time.Sleep(30 * time.Second)
		c.Says(merge.Stderr(), "has locked")
		ct.Check(c, lock.Unlock())
		ct.Check(c, c.Finish(merge, time.Minute).Err())
		c.Same("in/film/sound", "film/sound")
	})
}

// Bob is the last one awaited. These are the guide's steps for a lost key, and Dave stands for his new one.
func TestALostKeyCanBeRevokedBeforeTheNewOneIsAdded(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol", "dave"}}, func(c console.Console) {
		id := c.Send("film", 5, "--to bob,carol --keep 0")
		c.Receives("carol", id, "film")
		time.Sleep(ct.Lease + time.Minute)
		c.Do("operator network withdraw --dir $net bob")
		c.Do("alice revoke --to bob", id)
		time.Sleep(time.Minute)
		c.Do("alice add --to dave", id)
		c.Receives("dave", id, "film")
	})
}

// A lease lasts 9 s here. A record node that misses its store's marker takes no writes, as if its disk were unmounted.
func TestADownloadKeepsTheDataWhileTheRecordNodesCannotWrite(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, TimeScale: 200}, func(c console.Console) {
		slow := c.Start("bob receive --out ./in --limit 2Mbit", c.Send("film", 12e6, "--to bob --expires 8s"))
		time.Sleep(12 * time.Second)
		for _, node := range c.Records() {
			ct.Check(c, os.Rename(filepath.Join(node.Dir, "store", "baton-store"), filepath.Join(node.Dir, "marker")))
		}
		time.Sleep(15 * time.Second)
		c.Says(c.Try("operator network status --dir $net --json").Stdout, `"records_up":0`)
		for _, node := range c.Records() {
			ct.Check(c, os.Rename(filepath.Join(node.Dir, "marker"), filepath.Join(node.Dir, "store", "baton-store")))
		}
		c.Runs(slow)
		arrives(c, slow)
	})
}
