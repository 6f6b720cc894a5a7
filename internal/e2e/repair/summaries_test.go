package repair

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/core/custody"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// Two deliveries lie on the same eight relays of 34. A whole census would ask all eight, and a glance asks six at most.
func TestALossShowsWithinFiveMinutesThoughVerdictsRestOnSummaries(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		const deliveries, holders, glance = 2, 8, 6
		c := ct.Start(t, cluster.Options{Relays: 34, TimeScale: 1})
		alice, bob := c.User("alice"), c.User("bob")
		for seed := range uint64(deliveries) {
			path, _ := ct.Package(t, 0, 2e6, seed)
			ct.Must(alice.Send(t.Context(), path, "bob", "--volunteers", ct.Volunteers(t, 0, 1, 2, 3, 4, 5, 6, 7)))(t)
		}
		type listed struct {
			Custody string
			Checked custody.Checks
		}
		type overview struct {
			troubles
			Checked custody.Overview
		}
		ct.Eventually(t, time.Hour, func() error {
			time.Sleep(30 * time.Second)
			rows := ct.Must(cluster.Lines[listed](bob.JSON(t.Context(), "inbox")))(t)
			seen := ct.Must(cluster.Last[overview](bob.JSON(t.Context(), "network", "status")))(t)
			for _, row := range rows[:deliveries] {
				if row.Custody != "safe" || row.Checked.Copies != 3 || row.Checked.Sampled > glance || row.Checked.Holders <= glance {
					return fmt.Errorf("the inbox has %+v", row)
				}
			}
			if !untroubled(seen.troubles) || seen.Checked.Judged != deliveries || seen.Checked.Sampled > deliveries*glance {
				return fmt.Errorf("network status shows %+v", seen)
			}
			return nil
		})
		for _, relay := range c.Relays()[:holders] {
			ct.Check(t, relay.Kill())
		}
		time.Sleep(5 * time.Minute)
		if seen := ct.Must(cluster.Last[overview](bob.JSON(t.Context(), "network", "status")))(t); seen.LostDeliveries != deliveries {
			t.Errorf("network status shows %+v", seen)
		}
		for _, row := range ct.Must(cluster.Lines[listed](bob.JSON(t.Context(), "inbox")))(t)[:deliveries] {
			if row.Custody != "lost" {
				t.Errorf("the inbox has %+v", row)
			}
		}
	})
}
