package epochs_test

import (
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestTheSpareKeyGivesNoVolunteersNameTwice(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		r, addr := registry{c}, c.User("bob").Host.Addr(7400)
		r.change("$net", "--new-spare ./spare")
		invite := c.Do("operator network invite --dir $net --volunteers club --count 3")
		c.Do("bob relay init --dir ./relay --capacity 1GB --uplink 1Gbit", invite, "--addr", addr, "--listen", addr)
		relay := c.Start("bob relay run --dir ./relay")
		c.Await("the volunteer has joined", time.Minute, func() bool { return c.Network().RelaysUp == 4 })
		relay.Kill()
		r.change("./spare", "--new-key")
		r.invite("./spare", "carol") // the folder learns of its epoch

		c.Shut(c.Records()...)
		ct.Fails(c, c.Try("operator network invite --dir ./spare --volunteers club"), 75, "which names of the group")
		c.Restart(c.Records()...)
		c.AwaitRecords(2)
		next := console.Last[struct{ First int }](c, "operator network invite --dir ./spare --volunteers club")
		console.Equal(c, "the volunteers before the new one", next.First, 3)
	})
}
