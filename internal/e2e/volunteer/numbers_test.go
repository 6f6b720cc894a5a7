package volunteer

import (
	"strconv"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestCopiesOfAFolderGoOnWithEachOthersNumbers(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		key := c.Do("operator network inviter --dir ./guild $net/network.json")
		c.Do("operator network change --dir $net --count 2000 --add-inviter", "guild="+key)
		for _, node := range c.Records() {
			c.Try("operator record approve --dir", node.Dir, "$net/next.json") // the last ones may come too late
		}
		c.AwaitRecords(1)
		for dir, restored := range map[string]string{"$net": "./root-again", "./guild": "./guild-again"} {
			given := 0
			c.Do("operator network backup --dir", dir, "--out", restored+".backup")
			c.Do("operator network restore --dir", restored, "--from", restored+".backup")
			for turn, count := range []int{1, 1, 3, 257, 600, 1, 256, 2} {
				invite := console.Last[struct{ First int }](c, "operator network invite --volunteers club --dir", []string{dir, restored}[turn%2], "--count", strconv.Itoa(count))
				console.Equal(c, "the seats before the new invite", invite.First, given)
				given += count
			}
			c.Omits(c.Do("operator network invites --dir", dir), "closed")
		}
		c.Shut(c.Records()...)
		ct.Fails(c, c.Try("operator network invite --dir ./guild --relay ana"), 75, "which places")
	})
}

func TestNoTwoVolunteersJoinUnderANameThatWasGivenOffline(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		c.Do("operator network backup --dir $net --out ./backup")
		c.Do("operator network restore --dir ./restored --from ./backup")
		c.Shut(c.Records()...)
		offline := c.Do("operator network invite --dir $net --volunteers club")
		c.Restart(c.Records()...)
		c.AwaitRecords(0)
		for user, invite := range map[string]string{"alice": offline, "bob": c.Do("operator network invite --dir ./restored --volunteers club")} {
			addr := c.User(user).Host.Addr(7400)
			c.Do(user, "relay init --capacity 1GB --uplink 1Gbit --dir ./relay-"+user, invite, "--addr", addr, "--listen", addr)
		}
		defer c.Start("alice relay run --dir ./relay-alice").Kill()
		c.Await("the first volunteer has joined", time.Minute, func() bool { return c.Network().RelaysUp == 4 })
		defer c.Start("bob relay run --dir ./relay-bob").Kill()
		time.Sleep(2 * time.Minute)
		console.Equal(c, "the relays that are up", c.Network().RelaysUp, 4)
		c.Says(c.Do("bob relay status --dir ./relay-bob"), `another volunteer has joined as "club#1"`)
	})
}
