// Package regions tests deliveries that may be held only on some relays, in fake time.
package regions

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestMain(m *testing.M) { ct.Main(m) }

const stepTimeout = 40 * time.Minute

// The relays of a dev cluster are in these regions, in turn.
const americas, europe, asia = 0, 1, 2

func in(c *cluster.Cluster, region int) (relays []*cluster.Node) {
	for i, relay := range c.Relays() {
		if i%3 == region {
			relays = append(relays, relay)
		}
	}
	return relays
}

// untouched fails the test if one of the relays has a file of a lot.
func untouched(t *testing.T, relays ...*cluster.Node) {
	t.Helper()
	if len(relays) == 0 {
		t.Fatal("no relay is named")
	}
	for _, relay := range relays {
		if files := relay.Files("*-*-*"); len(files) > 0 {
			t.Errorf("%s has %v", relay.Name, files)
		}
	}
}

func awaitCustody(t *testing.T, user *cluster.User, delivery string, copies int) {
	t.Helper()
	ct.Eventually(t, stepTimeout, func() error {
		custody, err := user.Custody(t.Context(), delivery)
		return errors.Join(err, ct.Want("the least copies", min(custody.MinCopies, 3), copies))
	})
}

func says(t *testing.T, run cluster.Result, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(run.Stdout, phrase) {
			t.Errorf("want %q in %s", phrase, run.Stdout+run.Stderr)
		}
	}
}

func TestTheRestrictionHoldsThroughRepairAndDrainsUntilItIsWidened(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 15})
		alice, bob, allowed := c.User("alice"), c.User("bob"), in(c, europe)
		outside := slices.Concat(in(c, americas), in(c, asia))
		path, want := ct.Package(t, 0, 30e6, 1)
		id := ct.Must(alice.Send(t.Context(), path, "bob", "--regions", "europe", "--limit", "5MB", "--timeout", "2m"))(t).Delivery

		ct.Check(t, c.Operator().Run(t.Context(), "relay", "drain", "--dir", allowed[0].Dir, "--timeout", stepTimeout.String()).Err())
		ct.Check(t, allowed[1].Kill())
		awaitCustody(t, bob, id, 3)
		ct.Check(t, errors.Join(allowed[2].Kill(), allowed[3].Kill()))
		awaitCustody(t, bob, id, 1)
		ct.Eventually(t, stepTimeout, func() error { // it has the keepers' word, which follows within a probe
			return ct.Want("endangered", strings.Contains(alice.Run(t.Context(), "status", id).Stdout, "ENDANGERED"), true)
		})
		says(t, alice.Run(t.Context(), "status", id), "relays in europe only", "baton widen")
		for _, keeper := range outside { // keepers that start afresh keep to it too
			ct.Check(t, keeper.Restart(t.Context()))
		}
		awaitCustody(t, bob, id, 1)
		untouched(t, outside...)

		ct.Fails(t, bob.Run(t.Context(), "widen", id, "--regions", "asia"), 3)
		ct.Check(t, alice.Run(t.Context(), "widen", id, "--regions", "asia").Err())
		awaitCustody(t, bob, id, 3)
		ct.Check(t, allowed[4].Kill())
		awaitCustody(t, bob, id, 3)
		ct.Receive(t, bob, id, want)
		untouched(t, in(c, americas)...)

		proof := filepath.Join(t.TempDir(), "proof")
		ct.Check(t, bob.Run(t.Context(), "proof", id, "--out", proof).Err())
		says(t, c.Operator().Run(t.Context(), "verify", proof, "--network", c.NetworkFile), "relays in asia, europe")
	})
}

func TestASendWaitsForAnAllowedRelayThatHasLeft(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 9})
		path, _ := ct.Package(t, 0, 1e5, 1)
		away := in(c, europe)[0]
		ct.Check(t, away.Kill())
		send := func(timeout string) cluster.Result {
			return c.User("alice").Run(t.Context(), "send", path, "--to", "bob", "--regions", "europe", "--timeout", timeout)
		}
		ct.Eventually(t, stepTimeout, func() error {
			return ct.Want("it is dropped", strings.Contains(c.Operator().Run(t.Context(), "network", "status", "--dir", c.Dir, "--json").Stdout, `"relays_up":8`), true)
		})
		ct.Fails(t, send("3m"), 75, "no progress for 3m", "only 2 volunteers")
		ct.Check(t, away.Restart(t.Context()))
		ct.Check(t, send(stepTimeout.String()).Err())
	})
}

func TestASendWaitsForAnAllowedRelayThatLeftBeforeManyOthers(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		const others = wire.MaxAbsences + 1
		c := ct.Start(t, cluster.Options{Relays: 3 * others})
		path, _ := ct.Package(t, 0, 1e5, 1)
		allowed := filepath.Join(t.TempDir(), "volunteers")
		ct.Check(t, os.WriteFile(allowed, []byte("volunteer-0\nvolunteer-1\nvolunteer-2"), 0o600))
		up := len(c.Relays())
		for _, leavers := range [][]*cluster.Node{c.Relays()[:1], c.Relays()[3:][:others]} {
			for _, relay := range leavers {
				ct.Check(t, relay.Kill())
			}
			up -= len(leavers)
			ct.Eventually(t, stepTimeout, func() error {
				status := c.Operator().Run(t.Context(), "network", "status", "--dir", c.Dir, "--json").Stdout
				return ct.Want("they are dropped", strings.Contains(status, fmt.Sprintf(`"relays_up":%d,`, up)), true)
			})
		}
		ct.Fails(t, c.User("alice").Run(t.Context(), "send", path, "--to", "bob", "--volunteers", allowed, "--timeout", "200s"), 75, "no progress for 3m20s")
	})
}

func TestASendThatItsRelaysCannotKeepIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 7, Capacity: 50e6})
		alice := c.User("alice")
		small, want := ct.Package(t, 0, 1e6, 1)
		large, _ := ct.Package(t, 0, 60e6, 2)
		list := func(names ...string) string {
			file := filepath.Join(t.TempDir(), "volunteers")
			ct.Check(t, os.WriteFile(file, []byte(strings.Join(names, "\r\n")), 0o600))
			return file
		}
		send := func(path string, flags ...string) cluster.Result {
			return alice.Run(t.Context(), append([]string{"send", path, "--to", "bob"}, flags...)...)
		}
		ct.Fails(t, send(small, "--regions", "eruope"), 75, "only 0 volunteers", "americas, asia, europe")
		ct.Fails(t, send(small, "--regions", "europe"), 75, "only 2 volunteers")
		ct.Fails(t, send(large, "--regions", "americas"), 75, "the relays in americas can keep")
		ct.Fails(t, send(small, "--regions", ""), 2, "names none")
		ct.Fails(t, send(small, "--volunteers", list()), 2, "names none")
		ct.Fails(t, send(small, "--volunteers", list(strings.Repeat("x", 65))), 2, "at most 64")
		if sent := ct.Must(alice.Sent(t.Context()))(t); len(sent) > 0 {
			t.Fatalf("on record: %v", sent)
		}

		names := []string{"volunteer-1", "volunteer-2", "volunteer-6"}
		for i := range 33 { // as many as fit
			names = append(names, fmt.Sprintf("%060d", i))
		}
		ct.Fails(t, send(small, "--volunteers", list(names...)), 2, "may take 2048")
		id := ct.Must(alice.Send(t.Context(), small, "bob", "--volunteers", list(names[:35]...), "--timeout", "2m"))(t).Delivery
		ct.Fails(t, alice.Run(t.Context(), "widen", id, "--regions", "asia"), 2, "not restricted in that way")
		ct.Fails(t, send(small, "--again", "--volunteers", list(append(names[:3:3], "voluneer-3")...)), 0, `matches ["voluneer-3"]`)
		ct.Receive(t, c.User("bob"), id, want)
		untouched(t, c.Relays()[0], c.Relays()[3], c.Relays()[4], c.Relays()[5])
	})
}

func TestARelayThatIsSplicedHoldsNothingRestricted(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 8, OutboundOnly: 3})
		path, want := ct.Package(t, 0, 5e6, 1)
		id := ct.Must(c.User("alice").Send(t.Context(), path, "bob", "--regions", "americas,europe,asia", "--timeout", "2m"))(t).Delivery
		ct.Check(t, c.Fullest(1)[0].Kill())
		awaitCustody(t, c.User("bob"), id, 3)
		ct.Receive(t, c.User("bob"), id, want)
		untouched(t, slices.DeleteFunc(c.Relays(), func(n *cluster.Node) bool { return !n.OutboundOnly })...)
	})
}
