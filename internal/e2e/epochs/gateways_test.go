package epochs_test

import (
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestANewRootKeySignsNoStaleListOfGateways(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Gateways: []string{":0", ":0"}}, func(c console.Console) {
		type listed struct{ Gateways []struct{ Addr string } }
		both := console.Last[listed](c, "operator network gateways --dir $net").Gateways
		enact(c, "--new-spare ./spare")
		c.Do("operator network gateways --dir $net --remove", both[0].Addr)
		c.Do("operator network change --dir ./spare --new-key")
		for _, node := range c.Records() {
			c.Do(node.Name, "record approve ./spare/next.json --dir", node.Dir)
		}
		c.AwaitRecords(2)
		c.Do("operator network status --dir ./spare")

		c.Freeze(c.Records()[1:]...)
		ct.Fails(c, c.Try("operator network gateways --dir ./spare"), 75, "out of date")
		c.Thaw(c.Records()[1:]...)
		ct.Fails(c, c.Try("operator network gateways --dir ./spare"), 1, both[1].Addr)
		if now := console.Last[listed](c, "operator network gateways --dir ./spare").Gateways; len(now) != 1 || now[0] != both[1] {
			c.Errorf("the gateways are %v, want only %v", now, both[1])
		}
	})
}

func TestANewRootKeySignsNoListThatItsFolderTookUnseen(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Gateways: []string{":0", ":0"}}, func(c console.Console) {
		both := console.Last[struct{ Gateways []struct{ Addr string } }](c, "operator network gateways --dir $net").Gateways
		enact(c, "--new-spare ./spare")
		c.Do("operator network gateways --dir $net --remove", both[0].Addr)
		c.Do("operator network status --dir ./spare")
		c.Do("operator network change --dir ./spare --new-key")
		for _, node := range c.Records() {
			c.Do(node.Name, "record approve ./spare/next.json --dir", node.Dir)
		}
		c.AwaitRecords(2)
		ct.Fails(c, c.Try("operator network gateways --dir ./spare"), 1, both[1].Addr)
		c.Do("operator network gateways --dir ./spare")
	})
}
