package relay_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/allowance"
	"baton/internal/core/wire"
	"baton/internal/role/relay"
	"baton/internal/storage/nodedir"
)

func capped(s *nodedir.RelaySettings) { s.MonthlyLimit = allowance.LeastLimit }

func (n *node) trafficFile() string { return filepath.Join(n.Dir, "traffic.json") }

// restartHavingSpent starts the relay again with twice its limit spent, as after the limit was lowered.
func (n *node) restartHavingSpent(ago time.Duration) { n.restartWith(2*n.Relay.MonthlyLimit, ago) }

func (n *node) restartWith(spent int64, ago time.Duration) {
	n.stop()
	ledger := allowance.Ledger{Time: time.Now().Add(-ago)}
	ledger.Days[0] = spent
	data, err := json.Marshal(ledger)
	check(n.rig.t, errors.Join(err, os.WriteFile(n.trafficFile(), data, 0o600)))
	n.start()
}

func (n *node) await(what string, wanted func(relay.Status) bool) {
	n.rig.t.Helper()
	eventually(n.rig.t, what, func() bool {
		status, err := relay.QueryStatus(n.rig.t.Context(), n.Node)
		return err == nil && wanted(status)
	})
}

func isWorking(s relay.Status) bool { return s.Resting+s.Trouble+s.Unreachable == "" }

func TestARelayThatStartsAtRestSaysWhatItHolds(t *testing.T) {
	inFakeTime(t, 60, func(t *testing.T, r *rig) {
		a := r.add(nil, capped)
		r.parcel(2, 1, 2, 4096, 1).store(0, a)
		check(t, os.WriteFile(filepath.Join(a.Dir, "draining"), nil, 0o600))
		a.restartHavingSpent(0)
		if s := a.status(); s.Resting == "" || s.Lots != 1 || s.Used == 0 || s.DrainLeft != 1 {
			t.Errorf("the status is %+v", s)
		}
	})
}

func TestARelayPastItsLimitLearnsThatAMonthWentByWhileItWasOff(t *testing.T) {
	inFakeTime(t, 60, func(_ *testing.T, r *rig) {
		a := r.add(nil, capped)
		a.restartHavingSpent(40 * 24 * time.Hour)
		a.await("it works", isWorking)
	})
}

func TestARelayThatLearnsTheTimeLateRestsNoLonger(t *testing.T) {
	inFakeTime(t, 60, func(_ *testing.T, r *rig) {
		a := r.add(nil, capped)
		r.silent.Store(true)
		a.restartHavingSpent(40 * 24 * time.Hour)
		a.await("it rests", func(s relay.Status) bool { return s.Resting != "" })
		r.silent.Store(false)
		a.await("it works", isWorking)
	})
}

func TestARelayThatCannotWriteItsTrafficDownSaysSoAndServes(t *testing.T) {
	inFakeTime(t, 60, func(t *testing.T, r *rig) {
		a, p := r.add(nil, capped), r.parcel(2, 1, 2, 4096, 1)
		p.store(0, a)
		eventually(t, "a folder is in the file's place", func() bool {
			return errors.Join(os.RemoveAll(a.trafficFile()), os.Mkdir(a.trafficFile(), 0o700)) == nil
		})
		a.await("it says why it takes no lots", func(s relay.Status) bool {
			check(t, p.read(a, 0))
			return s.Free == 0 && strings.Contains(s.Trouble, "traffic.json")
		})
		check(t, p.read(a, 0))
		check(t, os.Remove(a.trafficFile()))
		a.await("it works", func(s relay.Status) bool { return isWorking(s) && s.Free > 0 })
	})
}

func TestTheOperatorsCallsCostNoneOfTheMonth(t *testing.T) {
	inFakeTime(t, 1, func(t *testing.T, r *rig) {
		a := r.add(nil, capped)
		before := a.status()
		for range 200 {
			a.status()
		}
		after := a.status()
		moved := after.SentBytes + after.ReceivedBytes - before.SentBytes - before.ReceivedBytes
		if cost := after.MonthBytes - before.MonthBytes; cost > moved/4 || cost < -moved/100 {
			t.Errorf("calls of %d bytes cost %d", moved, cost)
		}
	})
}

func TestARelayJustUnderItsLimitCanStillAskTheTime(t *testing.T) {
	inFakeTime(t, 60, func(_ *testing.T, r *rig) {
		a := r.add(nil, capped)
		a.restartWith(a.Relay.MonthlyLimit-100, 40*24*time.Hour)
		a.await("it works", isWorking)
	})
}

func TestAnEmptyRelayPastItsLimitDrains(t *testing.T) {
	inFakeTime(t, 60, func(t *testing.T, r *rig) {
		a := r.add(nil, capped)
		a.restartHavingSpent(0)
		_, err := transport.Do(t.Context(), a.rig.client(a.Key), a.Peer, wire.Drain, wire.None{})
		check(t, err)
		eventually(t, "it has drained", func() bool { return len(a.ended) > 0 })
		if err := <-a.ended; !errors.Is(err, relay.ErrDrained) {
			t.Errorf("it ends with %v", err)
		}
	})
}
