package volunteer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestRelaysHandOnWhatIsAboveALoweredCapacity(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 5, Records: 1}, func(c console.Console) {
		id, lowered := c.Send("film", 10e6, "--to bob"), c.Fullest(2)
		copies := len(console.Lots(c.Relays()...))
		c.Shut(lowered...)
		for _, relay := range lowered {
			ct.Fails(c, c.Try("operator relay set --capacity 2MB --dir", relay.Dir), 0, "warning")
		}
		c.Restart(lowered...)
		for _, relay := range lowered {
			c.Await("it is within its capacity", time.Hour, func() bool { return c.Relay(relay.Name).Used <= 2e6 })
		}
		if now := len(console.Lots(c.Relays()...)); now < copies {
			c.Errorf("%d of %d copies are left", now, copies)
		}
		c.Destroy(c.Fullest(2)...)
		c.Receives("bob", id, "film")
	})
}

func TestARelayKeepsWhatNobodyElseCanTakeAboveALoweredCapacity(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Records: 1}, func(c console.Console) {
		id, relay := c.Send("film", 10e6, "--to bob"), c.Relays()[0]
		held := c.Relay(relay.Name)
		c.Shut(relay)
		c.Set(relay, "--capacity 2MB")
		time.Sleep(time.Hour)
		if now := c.Relay(relay.Name); now.Lots != held.Lots || now.Used <= now.Capacity || now.Free != 0 {
			c.Errorf("it had %d lots, and now tells %+v", held.Lots, now)
		}
		c.Says(c.Do("alice custody", id), "3 copies signed")
		c.Do("alice cancel", id)
		c.Await("it is within its capacity", time.Hour, func() bool { return c.Relay(relay.Name).Used <= 2e6 })
	})
}

func TestCopiesThatNobodyHasRoomForGoOnCounting(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 4, Records: 1}, func(c console.Console) {
		id := c.Send("film", 10e6, "--to bob")
		for lowered := range slices.Chunk(c.Relays(), 2) {
			c.Shut(lowered...)
			for _, relay := range lowered {
				c.Do("operator relay set --capacity 2MB --dir", relay.Dir)
			}
			c.Restart(lowered...)
			time.Sleep(25 * time.Minute)
			c.Says(c.Do("alice custody", id), "3 copies signed")
		}
	})
}

// Each lot can move only once, to the one spare relay, so the lowered relays must hand on different lots.
func TestLoweredRelaysShareTheOnlySpareOne(t *testing.T) {
	for _, fifthsKept := range [][]int64{{4, 4}, {2, 4}, {4, 4, 4}, {1, 5, 5}} {
		t.Run(fmt.Sprint(fifthsKept), func(t *testing.T) {
			console.Play(t, cluster.Options{Relays: 4, Records: 1}, func(c console.Console) {
				lowered, spare := c.Relays()[:len(fifthsKept)], c.Relays()[3]
				c.Shut(spare)
				time.Sleep(3 * time.Minute)
				id := c.Send("film", 10e6, "--to bob")
				used, copies := c.Relay(lowered[0].Name).Used, len(console.Lots(c.Relays()...))
				c.Shut(lowered...)
				for i, relay := range lowered {
					c.Do("operator relay set --capacity", fmt.Sprint(used*fifthsKept[i]/5, "B"), "--dir", relay.Dir)
				}
				c.Restart(append(slices.Clone(lowered), spare)...)
				c.Await("all are within their capacity", 3*time.Hour, func() bool {
					return !slices.ContainsFunc(lowered, func(relay *cluster.Node) bool {
						status := c.Relay(relay.Name)
						return status.Used > status.Capacity
					})
				})
				if now := len(console.Lots(c.Relays()...)); now < copies || now > copies+copies/20 {
					c.Errorf("%d copies have become %d", copies, now)
				}
				c.Says(c.Do("alice custody", id), "3 copies signed")
			})
		})
	}
}
