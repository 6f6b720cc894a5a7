package volunteer

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

// A club of four holds all copies of some lots. After their withdrawal they still have each other on their rosters.
func TestAGroupIsNotWithdrawnUnwarnedAndDoesNotDrainToItself(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		invite := c.Do("operator network invite --dir $net --volunteers club --count 4")
		for i := range 4 {
			dir, member := fmt.Sprint("member", i), &cluster.User{Binary: c.Binary, Home: c.Path("home"), Host: cluster.NewHost()}
			c.Do("operator relay init", invite, "--dir ./"+dir, "--capacity 10GB --uplink 1Gbit --addr", member.Host.Addr(7440), "--listen", member.Host.Addr(7440))
			defer member.Start(c.Context(), "relay", "run", "--dir", c.Path(dir)).Kill()
		}
		time.Sleep(70 * time.Second)
		c.Send("film", 1e6, "--to bob --copies 2")
		ct.Fails(c, c.Try("operator network withdraw --dir $net club"), 2, "4 volunteers", "drain")
		console.Equal(c, "the relays that are up", c.Network().RelaysUp, 7)

		c.Do("operator network withdraw --dir $net club --undrained")
		time.Sleep(time.Minute)
		ct.Fails(c, c.Try("operator relay drain --dir ./member0 --timeout 9m"), 1, "refuse this relay")
	})
}
