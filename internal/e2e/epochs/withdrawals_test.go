package epochs_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/kit/memnet"
	"baton/internal/lab/lies/front"
)

// approveDraft has nodes approve the draft in the network's folder.
func approveDraft(c console.Console, flags string, nodes ...*cluster.Node) {
	c.Helper()
	for _, node := range nodes {
		c.Do(node.Name, "record approve $net/next.json --dir", node.Dir, flags)
	}
}

// enact drafts a change, and waits until it is in effect.
func enact(c console.Console, flags ...string) {
	c.Helper()
	before := c.Network().Epoch
	c.Do("operator network change --dir $net", strings.Join(flags, " "))
	approveDraft(c, "", c.Records()...)
	c.AwaitRecords(before + 1)
}

// newInviteKey makes one in the folder ./key, and returns its id.
func newInviteKey(c console.Console) string {
	c.Helper()
	return c.Do("operator network inviter --dir ./key $net/network.json")
}

func trySend(c console.Console, who string) cluster.Result {
	c.Helper()
	c.Write("note", 5)
	return c.Try(who, "send ./note --timeout 30s --to", c.User("alice").ID)
}

func wantWithdrawn(c console.Console, run cluster.Result) {
	c.Helper()
	console.Equal(c, "whether it fails", run.Code != 0, true)
	c.Says(run.Stderr, "withdrawn")
}

func TestAWithdrawalEndsAllThatItNames(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		bringIn := func(c console.Console, who string) {
			c.Helper()
			c.Do(who, "join --timeout 30s", c.Do("operator network invite --dir ./key --user", who))
		}
		c.Case("an invite key was allowed again under another name", func(c console.Console) {
			key := newInviteKey(c)
			enact(c, "--roles user --add-inviter guild="+key)
			bringIn(c, "carol")
			enact(c, "--roles user --remove-inviter guild --add-inviter union="+key)
			bringIn(c, "dave")
			c.Do("operator network withdraw --dir $net union")
			wantWithdrawn(c, trySend(c, "carol"))
			wantWithdrawn(c, trySend(c, "dave"))
		})
		c.Case("an invite key's count was raised, and the record nodes are silent at first", func(c console.Console) {
			allow := "--roles user --add-inviter raised=" + newInviteKey(c)
			enact(c, allow, "--count 2")
			bringIn(c, "ana")
			bringIn(c, "ben")
			enact(c, allow, "--count 10")
			bringIn(c, "cleo")
			c.Freeze(c.Records()...)
			withdraw := c.Start("operator network withdraw --dir $net raised --timeout 60s")
			time.Sleep(5 * time.Second)
			c.Thaw(c.Records()...)
			ct.Check(c, c.Finish(withdraw, time.Minute).Err())
			for _, who := range []string{"ana", "ben", "cleo"} {
				wantWithdrawn(c, trySend(c, who))
			}
		})
		c.Case("the root key names an invite key's shared invite by its serial", func(c console.Console) {
			enact(c, "--roles user --add-inviter serial="+newInviteKey(c))
			invite := c.Do("operator network invite --dir ./key --user college --count 5")
			c.Do("first join", invite)
			serial := console.Last[struct{ Serial string }](c, "operator network invites --dir ./key").Serial
			c.Do("operator network withdraw --dir $net", serial)
			wantWithdrawn(c, trySend(c, "first"))
			wantWithdrawn(c, c.Try("second join --timeout 20s", invite))
		})
		c.Case("the operator's folder is restored from before a shared invite", func(c console.Console) {
			c.Do("operator network backup --dir $net --out ./backup")
			invite := c.Do("operator network invite --dir $net --user academy --count 5")
			c.Do("first join", invite)
			c.Do("operator network restore --dir ./restored --from ./backup")
			c.Do("operator network invites --dir ./restored")
			c.Do("operator network withdraw --dir ./restored academy --unused")
			wantWithdrawn(c, c.Try("second join --timeout 20s", invite))
			c.Do("operator network withdraw --dir ./restored academy")
			wantWithdrawn(c, c.Try("third join --timeout 20s", invite))
		})
		c.Case("a join had failed while two record nodes could not write", func(c console.Console) {
			invite, epoch := c.Do("operator network invite --dir $net --user school --count 5"), c.Network().Epoch
			for _, node := range []string{"record-0", "record-1"} {
				ct.Check(c, os.Rename(c.Path("$"+node+"/store/baton-store"), c.Path("$"+node+"/marker")))
			}
			ct.Fails(c, c.Try("eve join --timeout 5s", invite), 75)
			for _, node := range []string{"record-0", "record-1"} {
				ct.Check(c, os.Rename(c.Path("$"+node+"/marker"), c.Path("$"+node+"/store/baton-store")))
			}
			c.AwaitRecords(epoch)
			c.Do("operator network withdraw --dir $net school --unused")
			wantWithdrawn(c, c.Try("eve join --timeout 20s", invite))
		})
		c.Case("a thief joins again with a withdrawn member's key and shared invite", func(c console.Console) {
			invite := c.Do("operator network invite --dir $net --user crew --count 20")
			id := c.Send("film", 7, "--to", c.Do("member join", invite))
			member := ct.Must(front.AsUser(c.Who("member").Home))(c)
			defer member.Close()
			c.Do("operator network withdraw --dir $net", fmt.Sprintf("%x", member.Member.Terms().Serial))
			wantWithdrawn(c, c.Try("member receive --out ./in --timeout 20s", id))
			ct.Check(c, os.Mkdir(c.Who("thief").Home, 0o700))
			copyFile(c, "homes/member/key", "homes/thief/key")
			wantWithdrawn(c, c.Try("thief join --timeout 30s", invite))
			c.Try("thief receive --out ./in --timeout 40s", id)
			console.Equal(c, "what the thief has", fmt.Sprint(c.Glob("in/film")), "[]")
			c.Do("other join", invite)
		})
		c.Case("a relay is restored from before it took its place of a shared invite", func(c console.Console) {
			invite := c.Do("operator network invite --dir $net --volunteers club --count 5")
			addr := c.User("bob").Host.Addr(7101)
			c.Do("bob relay init --dir ./relay --capacity 1GB --uplink 1Gbit", invite, "--addr", addr, "--listen", addr)
			c.Do("bob relay backup --dir ./relay --out ./backup")
			relay := c.Start("bob relay run --dir ./relay")
			c.Await("it is listed", time.Minute, func() bool { return c.Network().RelaysUp == 4 })
			place := regexp.MustCompile(`club#\d+`).FindString(c.Do("operator network status --dir $net --json"))
			c.Do("operator network withdraw --dir $net --undrained", place)
			c.Await("it is not listed", time.Minute, func() bool { return c.Network().RelaysUp == 3 })
			relay.Kill()
			c.Do("bob relay restore --dir ./restored --from ./backup")
			restored := c.Start("bob relay run --dir ./restored")
			for range 15 {
				time.Sleep(time.Second)
				console.Equal(c, "the number of relays", c.Network().RelaysUp, 3)
			}
			wantWithdrawn(c, c.Finish(restored, time.Minute))
		})
	})
}

func TestAWithdrawalEndsNothingThatItDoesNotName(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		c.Case("a restored invite key has forgotten Carol's invite, and withdraws Dave's", func(c console.Console) {
			enact(c, "--roles user --add-inviter guild="+newInviteKey(c))
			c.Do("first join", c.Do("operator network invite --dir ./key --user first"))
			c.Do("operator network backup --dir ./key --out ./backup")
			carol := c.Do("operator network invite --dir ./key --user carol")
			c.Do("operator network restore --dir ./restored --from ./backup")
			dave := c.Do("operator network invite --dir ./restored --user dave")
			c.Do("carol join", carol)
			c.Try("dave join --timeout 20s", dave)
			c.Try("operator network withdraw --dir ./restored dave")
			time.Sleep(3 * time.Second)
			ct.Check(c, trySend(c, "carol").Err())
		})
		c.Case("people join while the unused places are withdrawn", func(c console.Console) {
			joined, refused := 0, 0
			for round := range 3 {
				name, joins := fmt.Sprint("school", round), map[string]*cluster.Process{}
				invite := c.Do("operator network invite --dir $net --count 250 --user", name)
				var withdraw *cluster.Process
				for i := range 12 { // a join takes a few round trips of 4 ms
					who := fmt.Sprint(name, "-", i)
					joins[who] = c.Start(who, "join --timeout 20s", invite)
					if i == 5 {
						withdraw = c.Start("operator network withdraw --dir $net --unused", name)
					}
					time.Sleep(time.Duration(5+20*round) * time.Millisecond)
				}
				ct.Check(c, c.Finish(withdraw, time.Minute).Err())
				for who, join := range joins {
					if c.Finish(join, time.Minute).Code != 0 {
						refused++
						continue
					}
					joined++
					c.Do(who, "inbox")
				}
			}
			c.Logf("%d joined, and %d were refused", joined, refused)
			console.Equal(c, "whether the withdrawal fell among the joins", joined > 0 && refused > 0, true)
		})
	})
}

func TestEachWithdrawnPlaceCountsAsProgress(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 1}, func(c console.Console) {
		enact(c, "--count 800 --add-inviter guild="+newInviteKey(c))
		c.User("alice").Host.SetLine(memnet.Line{Delay: 100 * time.Millisecond})
		run := c.Try("alice network withdraw --dir $net guild --timeout 3s")
		ct.Check(c, run.Err())
		console.Equal(c, "whether it took longer than its timeout", run.Wall > 4*time.Second, true)
	})
}
