package volunteer

import (
	"slices"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	"baton/internal/lab/kit/console"
)

// A relay with thousands of lots always shares one with a relay that has just left. Here two of its fellow holders are
// down in turn, each too briefly for repair.
func TestADrainEndsThoughSomeFellowHolderIsAlwaysDown(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 12, Records: 1}, func(c console.Console) {
		c.Send("film", 5e6, "--to bob")
		leaver := c.Fullest(1)[0]
		c.Do(leaver.Name, "relay drain --dir", leaver.Dir) // it drains again at its next start
		c.Await("it has stopped", time.Minute, func() bool { return !leaver.Alive() })
		down, up := strangers(c, fellowHolders(c, leaver))
		c.Kill(down)
		c.Restart(leaver)
		for began := time.Now(); leaver.Alive(); down, up = up, down {
			if time.Since(began) > 20*time.Minute {
				c.Fatalf("the drain still waits for %d lots", c.Relay(leaver.Name).DrainLeft)
			}
			c.Kill(up)
			c.Restart(down)
			time.Sleep(4 * time.Second)
		}
		for _, holders := range fellowHolders(c, leaver) {
			if len(holders) < 3 {
				c.Errorf("the drain has ended, and a lot has %d other holders", len(holders))
			}
		}
	})
}

// fellowHolders returns the other relays that have each of a relay's lots.
func fellowHolders(c console.Console, of *cluster.Node) (holders [][]*cluster.Node) {
	for lot := range of.SignedLots() {
		holders = append(holders, slices.DeleteFunc(slices.Clone(c.Relays()), func(r *cluster.Node) bool { return r == of || r.SignedLots()[lot] == "" }))
	}
	return holders
}

// strangers returns two of the holders that share none of the lots.
func strangers(c console.Console, holders [][]*cluster.Node) (a, b *cluster.Node) {
	all := slices.Concat(holders...)
	for _, a := range all {
		for _, b := range all {
			if !slices.ContainsFunc(holders, func(of []*cluster.Node) bool { return slices.Contains(of, a) && slices.Contains(of, b) }) {
				return a, b
			}
		}
	}
	c.Fatal("any two holders share a lot")
	return nil, nil
}
