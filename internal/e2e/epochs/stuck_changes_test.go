package epochs_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

// draftReplacing drafts a change that puts new nodes in the place of old ones, and returns the new ones.
func draftReplacing(c console.Console, old ...*cluster.Node) (added []*cluster.Node) {
	c.Helper()
	line := []string{"operator network change --dir $net"}
	for _, node := range old {
		added = append(added, c.NewRecord("$net/draft.json"))
		line = append(line, "--remove", node.Addr, "--add", added[len(added)-1].Card())
	}
	c.Do(line...)
	copyFile(c, "$net/next.json", "$net/draft.json")
	return added
}

func copyFile(c console.Console, from, to string) {
	c.Helper()
	ct.Check(c, os.WriteFile(c.Path(to), []byte(c.Read(from)), 0o600))
}

func awaitServing(c console.Console, epoch, nodes int, limit time.Duration) {
	c.Helper()
	ct.Eventually(c, limit, func() error {
		seen, err := cluster.Last[console.Network](c.Try("operator network status --dir $net --json"))
		return errors.Join(err, ct.Want("the epoch", seen.Epoch, epoch), ct.Want("the number of nodes that are up", seen.RecordsUp, nodes))
	})
}

func TestAChangeOfAddressesNeverJamsTheNetwork(t *testing.T) {
	t.Parallel()
	t.Run("one node has moved, and another is down", func(t *testing.T) {
		console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
			id, moved := c.Send("film", 3e5, "--to bob"), c.Records()[1]
			c.Shut(moved)
			c.ListenAt(moved, moved.Host.Addr(7500))
			c.Restart(moved)
			c.Kill(c.Records()[0])
			time.Sleep(2 * time.Second)
			c.Do("operator network change --dir $net --add", moved.Card())
			approveDraft(c, "", c.Records()[1:]...)
			awaitServing(c, 1, 4, 45*time.Second)
			c.Receives("bob", id, "film")
		})
	})
	t.Run("nothing answers at the new addresses of two nodes", func(t *testing.T) {
		console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
			id := c.Send("film", 5, "--to bob")
			mistyped := func(i int) string { return "--add " + c.Records()[i].ID + "@" + c.Records()[i].Host.Addr(9000) }
			c.Do("operator network change --dir $net", mistyped(0), mistyped(1))
			approveDraft(c, "", c.Records()...)
			time.Sleep(30 * time.Second)
			console.Equal(c, "the epoch", c.Network().Epoch, 0)
			c.Receives("bob", id, "film")
		})
	})
}

// The packaged unit gives no --network, so the node reads identity/network.json.
func TestANewNodeThatRunsAsAServiceJoinsOrIsNamed(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		old := c.Records()
		added := draftReplacing(c, old[0])[0]
		startWith := func(file string) *cluster.Process {
			copyFile(c, file, "$"+added.Name+"/identity/network.json")
			return c.Start(added.Name, "record run --dir", added.Dir)
		}
		withoutDraft := startWith("$net/network.json")
		time.Sleep(2 * time.Second)
		approveDraft(c, "", old...)
		time.Sleep(20 * time.Second)
		c.Says(fmt.Sprint(console.Last[struct{ Next []string }](c, "operator network status --dir $net").Next), added.ID[:12])
		withoutDraft.Kill()

		startWith("$net/draft.json")
		awaitServing(c, 1, 5, 25*time.Second)
	})
}

func TestANewNodeThatMissesTheStartOfItsEpochJoins(t *testing.T) {
	t.Parallel()
	t.Run("all old nodes are gone when it returns", func(t *testing.T) {
		console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
			old := c.Records()
			added := draftReplacing(c, old...)
			c.Restart(added[1:]...)
			approveDraft(c, "", old...)
			time.Sleep(5 * time.Second)
			c.Freeze(added[4]) // it has copied the record, and hangs just as the last new node starts
			c.Restart(added[0])
			awaitServing(c, 1, 4, 30*time.Second)
			c.Kill(added[4])
			c.Says(c.Do("operator network status --dir $net"), "Next: switch off")
			c.Shut(old...)
			c.Restart(added[4])
			awaitServing(c, 1, 5, 30*time.Second)
		})
	})
	t.Run("it restarts before it has caught up, and the quorum needs it", func(t *testing.T) {
		console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
			id, old := c.Send("film", 5, "--to bob"), c.Records()
			c.Kill(old[:2]...)
			sixth, seventh := c.NewRecord("$net/draft.json"), c.NewRecord("$net/draft.json")
			c.Do("operator network change --dir $net --add", sixth.Card(), "--add", seventh.Card())
			copyFile(c, "$net/next.json", "$net/draft.json")
			c.Restart(sixth, seventh)
			approveDraft(c, "--rescue", old[2:4]...)
			c.Start("record-4 record approve $net/next.json --dir $record-4 --rescue")
			for began := time.Now(); !strings.Contains(seventh.LogTail(1e6), `in an epoch" epoch=1`); time.Sleep(time.Millisecond) {
				console.Equal(c, "whether the epoch is overdue", time.Since(began) > time.Minute, false)
			}
			c.Kill(seventh)
			c.Omits(seventh.LogTail(1e6), "caught up")
			c.Start(seventh.Name, "record run --dir", seventh.Dir)
			c.Do("bob receive --out ./in --timeout 45s", id)
		})
	})
}

func TestBackupsAndInvitesOutlastTheRecordNodesThatTheyName(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		first, epoch := c.Records(), 0
		replace := func(old *cluster.Node) {
			serving := cluster.Live(c.Records())
			c.Restart(draftReplacing(c, old)...)
			approveDraft(c, "", serving...)
			epoch++
			awaitServing(c, epoch, 5, time.Minute)
			c.Shut(old)
		}
		c.Do("record-0 record backup --dir $record-0 --out ./backup")
		user, relay := c.Do("operator network invite --dir $net --user carol"), c.Do("operator network invite --dir $net --relay late")
		ct.Check(c, os.Mkdir(c.Path("bare"), 0o700))
		copyFile(c, "$net/network.json", "bare/network.json")
		for _, node := range first[1:] {
			replace(node)
		}
		time.Sleep(30 * time.Second)

		c.Shut(first[0])
		ct.Check(c, os.RemoveAll(first[0].Dir))
		c.Do("record-0 record restore --dir $record-0 --from ./backup")
		c.Restart(first[0])
		awaitServing(c, epoch, 5, 90*time.Second)

		replace(first[0])
		if c.Try("carol join --timeout 8s", user).Code != 0 {
			c.Try("carol network update $net/network.json")
			c.Do("carol join --timeout 60s", user)
		}
		c.Do("bob relay init --dir ./late --capacity 1GB --uplink 1Gbit --outbound-only", relay, "--listen", c.User("bob").Host.Addr(7400))
		c.Do("bob network update $net/network.json --dir ./late")
		c.Start("bob relay run --dir ./late")
		c.Await("the late relay is listed", 90*time.Second, func() bool { return c.Network().RelaysUp == 4 })
		c.Do("operator network update $net/network.json --dir ./bare")
		console.Equal(c, "the updated file", c.Read("bare/network.json"), c.Read("$net/network.json"))
	})
}
