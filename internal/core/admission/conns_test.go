package admission_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"baton/internal/core/admission"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
)

// halfOpen returns n roomy relays in two regions, of which every second one has no open port.
func halfOpen(n int) *roster.Roster {
	list := make([]roster.Relay, n)
	for i := range list {
		list[i] = roster.Relay{ID: identity.ID{byte(i), byte(i >> 8)}, Volunteer: fmt.Sprint(i), Region: fmt.Sprint(2 * i / n), Capacity: 1e12, Free: 1e12, Uplink: 125e6}
		if list[i].RankKey = roster.NameRankKey(list[i].Volunteer); i%2 == 1 {
			list[i].Addr = network.Via("192.0.2.1:7440")
		}
	}
	return roster.New(list)
}

// begunAt makes offers 0 to 299, and returns how many are admitted.
func begunAt(gate *admission.Gate, r *roster.Roster, nth func(int, int64) admission.Offer, now time.Time) (admitted int) {
	for n := range 300 {
		o := nth(n, 1e8)
		if o.Time = now.UnixMilli() + int64(n); gate.Begin(o, r, now) == nil {
			admitted++
		}
	}
	return admitted
}

// begun repeats those offers during the five minutes before the start.
func begun(gate *admission.Gate, r *roster.Roster, nth func(int, int64) admission.Offer) (admitted int) {
	for now := start.Add(-5 * time.Minute); now.Before(start); now = now.Add(30 * time.Second) {
		admitted = begunAt(gate, r, nth, now)
	}
	return admitted
}

func TestWaitingUploadsDoNotAllBeginWhenManyEndTogether(t *testing.T) {
	gate, r := gateWith(), halfOpen(60)
	ended := begun(gate, r, offer)
	for n := range ended {
		gate.HandedOff(offer(n, 1e8), start)
	}
	for _, c := range []struct {
		after time.Duration
		want  int
	}{{0, 64}, {20 * time.Second, 64}, {30 * time.Second, 96}, {time.Minute, 112}} {
		if running := begunAt(gate, r, offer, start.Add(c.after)) - ended; running != c.want {
			t.Errorf("%s after %d uploads ended, %d others run, not %d", c.after, ended, running, c.want)
		}
	}
}

func TestOnlyAsManyUploadsBeginAsTheRelaysHaveConnectionsFor(t *testing.T) {
	gate, r := gateWith(), halfOpen(60)
	if admitted := begun(gate, r, offer); admitted != 128 {
		t.Fatalf("%d uploads began, each with two connections to a reachable relay", admitted)
	}
	gate.HandedOff(offer(0, 1e8), start)
	if err := gate.Begin(offer(129, 1e8), r, start); !fault.Later.Has(err) || !strings.Contains(err.Error(), "connections") || fault.TurnOf(err).Place != 2 {
		t.Errorf("after one handoff, the second in line got %v", err)
	}
	if err := gate.Begin(offer(128, 1e8), r, start); err != nil {
		t.Errorf("the first in line got %v", err)
	}
	if err := gate.Finish(offer(299, 1e8), r, start); err != nil {
		t.Errorf("an upload that other nodes admitted got %v", err)
	}
	if admitted := begun(gateWith(), halfOpen(2000), func(n int, _ int64) admission.Offer { return offer(n, 5e11) }); admitted != 300 {
		t.Errorf("among 2,000 relays, only %d of 300 uploads began", admitted)
	}
}

func TestAStoppedUploadHoldsNoConnections(t *testing.T) {
	gate, r := gateWith(), halfOpen(60)
	for n := range begun(gate, r, offer) {
		gate.Heard(offer(n, 1e8).ID, start.Add(10*time.Minute))
	}
	if gate.Begin(offer(300, 1e8), r, start.Add(20*time.Minute)) == nil {
		t.Error("one more began beside uploads that give signs of life")
	}
	if err := gate.Begin(offer(300, 1e8), r, start.Add(30*time.Minute)); err != nil {
		t.Error(err)
	}
}

func TestOneUserOrOneRegionCannotTakeAllConnections(t *testing.T) {
	gate, r := gateWith(), halfOpen(60)
	if admitted, err := begun(gate, r, eves), gate.Begin(offer(300, 1e8), r, start); admitted != 128 || err != nil {
		t.Errorf("one user began %d uploads, and another then got %v", admitted, err)
	}
	gate = gateWith()
	inRegion := func(n int, bytes int64) admission.Offer {
		o := offer(n, bytes)
		o.Holders.Regions = []string{fmt.Sprint(n / 300)}
		return o
	}
	if admitted, err := begun(gate, r, inRegion), gate.Begin(inRegion(300, 1e8), r, start); admitted != 256 || err != nil {
		t.Errorf("%d uploads began in one region, and one to the other then got %v", admitted, err)
	}
}
