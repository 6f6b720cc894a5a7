package sending

import (
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/kit/memnet"
	"baton/internal/lab/lies/front"
)

// stallEdit runs a command of Alice's until a quorum has voted for it, and then cuts its line.
func stallEdit(c console.Console, id string, args ...string) (edit *cluster.Process, mend func()) {
	c.Helper()
	alice, laptop := ct.Must(front.AsUser(c.User("alice").Home))(c), *c.User("alice")
	defer alice.Close()
	laptop.Host = cluster.NewHost()
	laptop.Host.SetLine(memnet.Line{Delay: 100 * time.Millisecond})
	edit = laptop.Start(c.Context(), append(args, id)...)
	request := wire.ReadRequest{Delivery: ct.Must(delivery.ParseID(id))(c), Open: true}
	for voted := map[network.Peer]bool{}; len(voted) < alice.Network.Quorum(); time.Sleep(20 * time.Millisecond) {
		c.Runs(edit)
		for _, node := range alice.Network.Records {
			if len(ct.Must(front.Ask(c.Context(), alice, node, wire.RecordView, request))(c).Open) > 0 {
				voted[node] = true
			}
		}
	}
	laptop.Host.CutOff()
	return edit, laptop.Host.Reconnect
}

func TestARepeatedAddGivesItsLinkItsWholeTime(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		id := c.Send("film", 100, "--to bob")
		edit, _ := stallEdit(c, id, "add", "--to-link", "North", "--link-expires", "1m")
		edit.Kill()
		time.Sleep(2 * time.Minute)
		c.Do("alice add --to-link North --link-expires 1m", id)
		console.Equal(c, "the link's time", time.Until(c.Status("alice", id).Recipients[1].LinkLapses).Round(time.Minute), time.Minute)
	})
}

func TestAnEditThatTheReleaseOvertakesChangesNothing(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}}, func(c console.Console) {
		const expires = 40 * time.Minute // after Bob's lease
		for name, edit := range ct.InOrder(map[string][]string{"add": {"add", "--to", "carol"}, "revoke": {"revoke", "--to", "bob"}}) {
			for _, end := range []string{"cancel", "expiry"} {
				c.Case(name+" and "+end, func(c console.Console) {
					id := c.Send(name+end, 100, "--to bob --expires "+expires.String())
					due := time.Now().Add(expires)
					if c.Receives("bob", id, name+end); end == "expiry" {
						time.Sleep(time.Until(due) - 6*time.Second)
					}
					command, mend := stallEdit(c, id, edit...)
					if end == "cancel" {
						c.Do("alice cancel", id)
					}
					for !c.Status("alice", id).Released {
						time.Sleep(time.Second)
					}
					mend()
					ct.Fails(c, c.Finish(command, time.Minute), 1)
					after := c.Status("alice", id)
					console.Equal(c, "the state", after.State, "delivered")
					console.Equal(c, "the number of recipients", len(after.Recipients), 1)
				})
			}
		}
	})
}

// One node has voted for the edit, and is then cut off from its peers until the edit's write has reached it.
func TestANodeThatHasMissedTheEndStoresNoLateEdit(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}}, func(c console.Console) {
		for verb, to := range ct.InOrder(map[string]string{"add": "--to bob", "revoke": "--to bob --to carol"}) {
			c.Case(verb, func(c console.Console) {
				id := c.Send(verb, 100, to)
				c.Receives("bob", id, verb)
				command, mend := stallEdit(c, id, verb, "--to", "carol")
				behind, others := c.Records()[:1], c.Records()[1:]
				behind[0].Host.CutOff()
				c.Do("alice cancel", id)
				c.Await("the release", time.Minute, func() bool { return c.Status("alice", id).Released })
				before := c.Status("alice", id)
				console.Separate(behind, others)
				behind[0].Host.Reconnect()
				mend()
				ct.Fails(c, c.Finish(command, time.Minute), 1)
				console.Firewall(c.Records(), func(*memnet.Host) bool { return true })
				time.Sleep(time.Minute)
				after := c.Status("alice", id)
				console.Equal(c, "the state", after.State, before.State)
				console.Equal(c, "the number of recipients", len(after.Recipients), len(before.Recipients))
			})
		}
	})
}
