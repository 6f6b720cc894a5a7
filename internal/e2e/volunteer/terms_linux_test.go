package volunteer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/rig/chaos"
)

const (
	stepTimeout = 2 * time.Minute
	day         = 24 * time.Hour
)

// A scene has a delivery on four relays, of which one is the volunteer's. That
// relay's clock, and the record nodes', can be moved.
type scene struct {
	*cluster.Cluster
	t            *testing.T
	relay        *cluster.Node
	own, network *chaos.Clock
	delivery     string
	files        sample.Manifest
}

func newScene(t *testing.T, bytes int64) *scene {
	t.Parallel()
	s := &scene{Cluster: ct.Start(t, cluster.Options{Relays: 4, Records: 4, TimeScale: 60}), t: t}
	dir := t.TempDir()
	program := ct.Must(chaos.BuildWithClock(t.Context(), dir))(t)
	s.own, s.network = ct.Must(chaos.NewClock(filepath.Join(dir, "own")))(t), ct.Must(chaos.NewClock(filepath.Join(dir, "network")))(t)
	runBy := func(node *cluster.Node, clock *chaos.Clock) {
		node.Command = append([]string{"env", "TZ=UTC", clock.Variable(), program}, node.Command[1:]...)
		ct.Check(t, node.Restart(t.Context()))
	}
	for _, node := range s.Records() {
		runBy(node, s.network)
	}
	var path string
	path, s.files = ct.Package(t, 0, bytes, 1)
	s.delivery = ct.Must(s.User("alice").Send(t.Context(), path, "bob", "--timeout", "2m", "--expires", "90d", "--keep", "90d"))(t).Delivery
	s.relay = s.Fullest(1)[0]
	runBy(s.relay, s.own)
	return s
}

func (s *scene) set(flags ...string) {
	ct.Check(s.t, s.Operator().Run(s.t.Context(), append([]string{"relay", "set", "--dir", s.relay.Dir}, flags...)...).Err())
	ct.Check(s.t, s.relay.Restart(s.t.Context()))
}

// await returns the relay's status once it is as wanted.
func (s *scene) await(what string, wanted func(wire.RelayStatus) bool) (status wire.RelayStatus) {
	s.t.Helper()
	ct.Eventually(s.t, stepTimeout, func() (err error) {
		status, err = cluster.Last[wire.RelayStatus](s.Operator().JSON(s.t.Context(), "relay", "status", "--dir", s.relay.Dir))
		if err == nil && !wanted(status) {
			err = fmt.Errorf("the relay is not %s: %+v", what, status)
		}
		return err
	})
	return status
}

func resting(s wire.RelayStatus) bool { return s.Resting != "" }
func working(s wire.RelayStatus) bool { return s.Resting+s.Leaving+s.Unreachable == "" && !s.Draining }

// othersHoldAll checks the disks.
func (s *scene) othersHoldAll() {
	s.t.Helper()
	lots := s.relay.SignedLots()
	if len(lots) == 0 {
		s.t.Fatal("the relay has no lots")
	}
	for _, other := range s.Relays() {
		for lot := range lots {
			if other.SignedLots()[lot] == "" {
				s.t.Fatalf("%s lacks lot %d", other.Name, lot)
			}
		}
	}
}

func (s *scene) awaitCounted(want bool) {
	s.t.Helper()
	ct.Eventually(s.t, stepTimeout, func() error {
		custody, err := s.User("bob").Custody(s.t.Context(), s.delivery)
		counted := false
		for _, holder := range custody.Holders {
			counted = counted || holder.ID == s.relay.ID
		}
		return errors.Join(err, ct.Want("it is a holder", counted, want), ct.Want("the least copies are 3", custody.MinCopies >= 3, true))
	})
}

func TestARelayHandsItsLotsOnBeforeItsLimitAndNoClockRenewsThat(t *testing.T) {
	s := newScene(t, 60e6)
	ct.Check(t, s.relay.Signal(os.Interrupt)) // with no limit, only a stop writes the traffic down
	ct.Eventually(t, stepTimeout, func() error { return ct.Want("alive", s.relay.Alive(), false) })
	ct.Check(t, s.relay.Restart(t.Context()))
	before := s.await("working", working)
	limit := max(100e6, before.MonthBytes+before.Used*3/2+5e6)
	s.set("--monthly-limit", fmt.Sprint(limit))
	s.await("working", working)
	for range 40 {
		ct.Receive(t, s.User("bob"), s.delivery, s.files, "--timeout", "2m")
		if !working(s.await("answering", func(wire.RelayStatus) bool { return true })) {
			break
		}
	}
	after := s.await("resting", resting)
	s.othersHoldAll()
	s.awaitCounted(false)
	if after.MonthBytes > limit || after.ToRecipients == 0 || after.MonthBytes < after.SentBytes+after.ReceivedBytes {
		t.Errorf("with a limit of %d: %+v", limit, after)
	}

	ct.Check(t, s.own.Set(60*day))
	ct.Check(t, s.relay.Restart(t.Context()))
	if again := s.await("resting", resting); again.MonthBytes < after.MonthBytes || again.MonthBytes > limit {
		t.Errorf("after a crash and a change of the clock, it has spent %d; before, %d", again.MonthBytes, after.MonthBytes)
	}

	ct.Check(t, errors.Join(s.network.Set(33*day), s.own.Set(33*day)))
	if renewed := s.await("working", working); renewed.MonthBytes > limit/2 || renewed.ToRecipients < after.ToRecipients {
		t.Errorf("a month later: %+v", renewed)
	}
	s.awaitCounted(true)
}

func TestARelayKeepsItsHoursByTheNetworksClock(t *testing.T) {
	s := newScene(t, 5e6)
	// The relay's own clock is always twelve hours off.
	jump := func(to time.Duration) {
		offset := time.Until(time.Now().Truncate(day).Add(day + to))
		ct.Check(t, errors.Join(s.network.Set(offset), s.own.Set(offset+12*time.Hour)))
	}
	jump(3 * time.Hour)
	s.set("--hours", "22-8")
	s.await("working", working)
	s.awaitCounted(true)

	jump(7*time.Hour + 51*time.Minute)
	s.await("resting", resting)
	s.othersHoldAll()
	s.awaitCounted(false)

	jump(12 * time.Hour)
	ct.Check(t, s.relay.Restart(t.Context()))
	s.await("resting", resting)
	says(t, s.Operator().Run(t.Context(), "relay", "status", "--dir", s.relay.Dir), "resting: its hours are 22:00-08:00")
	ct.Receive(t, s.User("bob"), s.delivery, s.files, "--timeout", "2m")
	if status := s.await("resting", resting); status.SentBytes+status.ReceivedBytes > 0 {
		t.Errorf("outside its hours: %+v", status)
	}

	jump(22*time.Hour + time.Minute)
	s.await("working", working)
	s.awaitCounted(true)
}

func TestBadTermsAreRefusedAndGoodOnesSayWhatTheyCost(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 1, Records: 1})
	set := func(flags ...string) cluster.Result {
		return c.Operator().Run(t.Context(), append([]string{"relay", "set", "--dir", c.Relays()[0].Dir}, flags...)...)
	}
	ct.Fails(t, set("--hours", "8pm-6am"), 2, "22-8")
	ct.Fails(t, set("--monthly-limit", "500"), 2, "at least 100 MB")
	says(t, set("--capacity", "300GB", "--uplink", "100Mbit"), "about 30 TB of traffic a month")
	capped := set("--monthly-limit", "1TB")
	says(t, capped, "offers 9.0 GB (as much of its capacity as its uplink, limit and hours can keep repaired)")
	says(t, capped, "never passes 1.0 TB")
}

func says(t *testing.T, run cluster.Result, phrase string) {
	t.Helper()
	if !strings.Contains(run.Stdout, phrase) {
		t.Errorf("want %q in %q", phrase, run.Stdout+run.Stderr)
	}
}
