package admission_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/core/admission"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/lab/kit/long"
)

func TestTheAdmittedLoadFitsTheUplink(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, ghosts := range []int{0, 2} {
		if need := (load{relays: 100, recipients: 40, hold: day, days: 8, ghosts: ghosts}).run(1); need < 0.7 || need > 1 {
			t.Errorf("beside %d who invent recipients, the admitted deliveries need %.2f of the uplink", ghosts, need)
		}
	}
}

func TestInventedRecipientsHoldUpOnlyTheirSender(t *testing.T) {
	r, gate := roster.New(relays(slices.Repeat([]int64{2e12}, 8)...)), admission.NewGate(network.DefaultTimers(1))
	first, second := eves(1, 100e9), eves(2, 100e9)
	if err := gate.Decide(first, r, start); err != nil {
		t.Fatal(err)
	}
	gate.Expect(first.ID, 1, start)
	gate.Expect(first.ID, 1000, start) // added later
	refusal := gate.Decide(second, r, start)
	turn := fault.TurnOf(refusal)
	if turn.Place != 1 || !strings.Contains(refusal.Error(), "uplink") {
		t.Fatalf("her next offer gets %v, %+v", refusal, turn)
	}
	if err := errors.Join(gate.Decide(offer(3, 1e9), r, start), gate.Decide(eves(4, 1e6), r, start)); err != nil {
		t.Fatalf("another's offer, or a small one of hers: %v", err)
	}
	if early, late := gate.Decide(second, r, start.Add(turn.Wait*9/10)), gate.Decide(second, r, start.Add(turn.Wait*11/10)); early == nil || late != nil {
		t.Fatalf("told to wait %s, she gets %v before and %v after", turn.Wait, early, late)
	}

	now := start.Add(2 * turn.Wait)
	gate.Expect(second.ID, 1000, now)
	gate.Drop(first.ID, now)
	if gate.Decide(eves(5, 100e9), r, now) == nil {
		t.Fatal("the end of one delivery paid for another")
	}
	gate.Drop(second.ID, now)
	if err := gate.Decide(eves(5, 100e9), r, now); err != nil {
		t.Fatalf("after she has cancelled: %v", err)
	}
}

func TestRecipientsArePromisedOnlyTheUplinkThatTheyCanReach(t *testing.T) {
	const uplink, content, recipients = 12.5e6, 10e9, 1000
	for _, reachable := range []int{16, 8, 4} {
		all := relays(slices.Repeat([]int64{2e12}, 16)...)
		for i := range all {
			if all[i].Uplink = uplink; i >= reachable {
				all[i].SetReach(roster.Reach{Middles: [roster.MiddleCount]string{"192.0.2.1:1"}})
			}
		}
		r, gate, first := roster.New(all), admission.NewGate(network.DefaultTimers(1)), eves(1, content)
		if err := gate.Decide(first, r, start); err != nil {
			t.Fatal(err)
		}
		gate.Expect(first.ID, recipients, start)
		uplink := uplink * float64(reachable)
		paid := time.Duration((1.34*content*recipients-8*3600*uplink)/(0.85*uplink)) * time.Second
		if early, late := gate.Decide(eves(2, content), r, start.Add(paid*95/100)), gate.Decide(eves(2, content), r, start.Add(paid*105/100)); early == nil || late != nil {
			t.Errorf("%d reachable relays need %s; the next offer gets %v before that, and %v after", reachable, paid, early, late)
		}
	}
}

// The network has room for two packages, and one ends every ten minutes.
func TestAnOfferInLineIsToldItsPlaceAndAboutHowLong(t *testing.T) {
	const gap, bytes = 10 * time.Minute, 800e6
	r, gate := eight(), admission.NewGate(network.DefaultTimers(1))
	var live, line []admission.Offer
	for n := range 12 {
		line = append(line, offer(n+1, bytes))
	}
	last, told := line[len(line)-1], map[time.Time]fault.Turn{}
	now := start
	for ; len(line) > 0; now = now.Add(gap / 20) {
		if now.Sub(start)%gap == 0 && len(live) > 0 {
			gate.Drop(live[0].ID, now)
			live = live[1:]
		}
		place := 0
		line = slices.DeleteFunc(line, func(o admission.Offer) bool {
			refusal := gate.Decide(o, r, now)
			turn, waits := fault.TurnOf(refusal), refusal != nil
			if !waits {
				live = append(live, o)
			} else if place++; turn.Place != place {
				t.Fatalf("number %d is told %d", place, turn.Place)
			} else if o.ID == last.ID && turn.Wait > 0 {
				told[now] = turn
			}
			return !waits
		})
	}
	for at, turn := range told {
		if left := now.Sub(at); turn.Wait < left/2-gap || turn.Wait > 2*left+gap {
			t.Errorf("with %s to go, it is told %s", left, turn.Wait)
		}
	}
	if len(told) < 100 {
		t.Errorf("it was given a time only %d times", len(told))
	}
}
