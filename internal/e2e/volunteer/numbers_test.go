package volunteer

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"baton/internal/core/network"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/role/authority"
)

func TestCopiesOfAFolderGoOnWithEachOthersNumbers(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		allowGuild(c, "./guild", 1, "--count 2000")
		for dir, restored := range ct.InOrder(map[string]string{"$net": "./root-again", "./guild": "./guild-again"}) {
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

func TestANewInviteKeyRepeatsNoNameOfItsNamesake(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		allowGuild(c, "./lost", 1, "")
		defer joinAsRelay(c, c.Do("operator network invite --dir ./lost --volunteers club")).Kill()
		allowGuild(c, "./new", 2, "--remove-inviter guild")
		ct.Fails(c, c.Try("operator network invite --dir ./new --volunteers club --count 2"), 2, "guild/club#1", "another name")
		c.Do("operator network invite --dir ./new --volunteers team --count 20")
	})
}

// An earlier release set no mark, so a restored folder gives its invite's first seat again.
func TestAMarkClosesNoUnmarkedInvite(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		allowGuild(c, "./guild", 1, "")
		c.Do("operator network backup --dir ./guild --out ./backup")
		c.Do("operator network restore --dir ./restored --from ./backup")
		earlier := ct.Must(authority.Open(c.Path("restored")))(c)
		unmarked, _, err := earlier.Invite(network.Invite{Role: network.Relay, Volunteer: "ana", Seats: 5}, "ana")
		ct.Check(c, err)
		c.Do("operator network invite --dir ./guild --relay solo")
		joinAsRelay(c, unmarked.String()).Kill()
	})
}

func TestAFailedInviteUsesUpNoPlaces(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		allowGuild(c, "./guild", 1, "--count 20")
		moveStores := func(from, to string) {
			for _, node := range c.Records()[:2] {
				ct.Check(c, os.Rename(filepath.Join(node.Dir, from), filepath.Join(node.Dir, to)))
			}
		}
		const invite = "operator network invite --dir ./guild --volunteers club --count"
		c.Do(invite, "1")
		moveStores("store", "away")
		ct.Fails(c, c.Try(invite, "15"), 75)
		ct.Fails(c, c.Try(invite, "12"), 75)
		moveStores("away", "store")
		time.Sleep(time.Minute)
		for first, turn := 1, 0; turn < 3; turn++ {
			count := []int{4, 11, 4}[turn]
			console.Equal(c, "the seats before the new invite", console.Last[struct{ First int }](c, invite, strconv.Itoa(count)).First, first)
			first += count
		}
	})
}

// allowGuild makes an invite key in dir, and allows it in the given epoch.
func allowGuild(c console.Console, dir string, epoch int, flags string) {
	c.Do("operator network change --dir $net", flags, "--add-inviter", "guild="+c.Do("operator network inviter $net/network.json --dir", dir))
	for _, node := range c.Records() {
		c.Try("operator record approve --dir", node.Dir, "$net/next.json") // the last ones may come too late
	}
	c.AwaitRecords(epoch)
}

// joinAsRelay starts the network's fourth relay.
func joinAsRelay(c console.Console, invite string) *cluster.Process {
	addr := c.User("alice").Host.Addr(7400)
	c.Do("alice relay init --capacity 1GB --uplink 1Gbit --dir ./relay", invite, "--addr", addr, "--listen", addr)
	relay := c.Start("alice relay run --dir ./relay")
	c.Await("the volunteer has joined", 3*time.Minute, func() bool { return c.Network().RelaysUp == 4 })
	return relay
}
