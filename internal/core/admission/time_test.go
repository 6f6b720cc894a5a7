package admission_test

import (
	"testing"
	"time"

	"baton/internal/core/admission"
	"baton/internal/core/fault"
	"baton/internal/core/roster"
)

const day = 24 * time.Hour

// asking returns what asks gate about an offer on eight relays, and expects an answer.
func asking(t *testing.T, gate *admission.Gate) func(o admission.Offer, after time.Duration, admitted bool) {
	return func(o admission.Offer, after time.Duration, admitted bool) {
		t.Helper()
		if err := gate.Decide(o, eight(), start.Add(after)); (err == nil) != admitted {
			t.Fatalf("offer %s after %v: %v", o.ID.Short(), after, err)
		}
	}
}

func TestSmallOffersDoNotStarveALargeOne(t *testing.T) {
	large, small, old := offer(1, 1.5e9), offer(2, 500e6), offer(3, 900e6)
	gate := gateWith(old)
	want := asking(t, gate)
	want(large, 0, false)
	want(small, time.Second, true) // a sender that gave up at once blocks nobody
	gate.Drop(small.ID, start.Add(time.Second))
	want(large, admission.QueueTimeout, false)
	want(small, admission.QueueTimeout, false)
	want(small, 2*admission.QueueTimeout+time.Second, true) // nor does one that went away
	gate.Drop(small.ID, start.Add(3*admission.QueueTimeout))
	want(large, 3*admission.QueueTimeout, false)
	want(large, 4*admission.QueueTimeout, false)
	gate.Drop(old.ID, start.Add(4*admission.QueueTimeout))
	want(small, 4*admission.QueueTimeout, false)
	want(large, 4*admission.QueueTimeout, true)
	if waiting := gate.Waiting(start.Add(5 * admission.QueueTimeout)); waiting != 1 {
		t.Errorf("%d offers wait, want 1", waiting)
	}
	if waiting := gate.Waiting(start.Add(5*admission.QueueTimeout + time.Second)); waiting != 0 {
		t.Errorf("%d offers wait after their senders have stopped asking", waiting)
	}
}

func TestASenderThatPausesAsksSeldomAndKeepsItsPlace(t *testing.T) {
	large, small, old := offer(1, 1.5e9), offer(2, 500e6), offer(3, 900e6)
	want, offers := asking(t, gateWith(old)), 0
	for waited := time.Duration(0); waited < 15*time.Minute; offers++ {
		want(large, waited, false)
		earned := waited >= admission.QueueTimeout
		if waited += 2*time.Second + admission.Pause(waited); earned {
			want(small, waited, false)
		}
	}
	if offers > 60 {
		t.Errorf("it made %d offers in a quarter of an hour", offers)
	}
}

func TestBackdatingJumpsNoLine(t *testing.T) {
	early, backdated, old := offer(1, 1.5e9), offer(2, 1.5e9), offer(3, 900e6)
	backdated.Time = 0
	gate := gateWith(old)
	want := asking(t, gate)
	for after := time.Duration(0); after < 5*time.Minute; after += time.Minute {
		if want(early, after, false); after > time.Minute {
			want(backdated, after, false)
		}
	}
	gate.Drop(old.ID, start.Add(4*time.Minute))
	want(backdated, 4*time.Minute, false)
	want(early, 4*time.Minute, true)
}

func TestTheHeadOfTheLineIsHeldForADay(t *testing.T) {
	gate := gateWith(offer(3, 900e6)) // for good, so the large offers never fit
	small := offer(2, 500e6)
	small.Time += time.Hour.Milliseconds()
	want := asking(t, gate)
	for after := time.Duration(0); after < day+10*time.Minute; after += time.Minute {
		if want(eves(1, 1.5e9), after, false); after > time.Minute && after < day {
			want(small, after, false)
		}
	}
	want(small, day+10*time.Minute, true)
}

func TestRenewedIdleOffersHoldRoomForADayInAll(t *testing.T) {
	gate, honest := gateWith(), offer(1, 1e9)
	want := asking(t, gate)
	for hour := range 25 {
		after := time.Duration(hour) * time.Hour
		gate.Drop(eves(hour+1, 1).ID, start.Add(after))
		want(eves(hour+2, 1.5e9), after, true)
		if hour < 24 {
			want(honest, after+time.Minute, false)
		}
	}
	want(honest, day+time.Minute, true)
}

func TestASlowUploadWaitsOnlyIfItsRoomIsGone(t *testing.T) {
	slow, next, later := offer(1, 1.2e9), offer(2, 1.2e9), offer(3, 1.2e9)
	gate := gateWith()
	want := asking(t, gate)
	finish := func(o admission.Offer, after time.Duration, allowed bool) {
		t.Helper()
		if err := gate.Finish(o, eight(), start.Add(after)); (err == nil) != allowed {
			t.Fatalf("the handoff of %s after %v: %v", o.ID.Short(), after, err)
		} else if allowed {
			gate.HandedOff(o, start.Add(after))
		}
	}
	want(slow, 0, true)
	want(next, 2*day, true)
	finish(slow, 2*day, false)
	finish(next, 2*day, true)
	gate.Drop(next.ID, start.Add(3*day))
	want(later, 3*day, false) // the finished upload comes first
	finish(slow, 3*day, true)

	// The handoff has paid for the time, so the same user's next upload holds its room.
	gate.Drop(slow.ID, start.Add(4*day))
	slow.ID[9]++
	want(slow, 4*day, true)
	want(later, 4*day+time.Hour, false)
}

// Such an offer takes all that is released until it fits, and could then keep it for good.
func TestRoomForManyEvenSharesIsHeldForOneAtATime(t *testing.T) {
	gate := gateWith()
	for n := range 60 {
		gate.HandedOff(offer(10+n, 21e6), start)
	}
	want, large, greedy := asking(t, gate), offer(1, 400e6), offer(2, 400e6)
	want(large, 0, false)
	want(large, time.Minute, false)
	want(offer(99, 21e6), time.Minute, false)
	for n := range 10 {
		gate.Drop(offer(60+n, 1).ID, start.Add(time.Minute))
	}
	want(large, time.Minute, true)
	gate.HandedOff(large, start.Add(time.Minute))
	for minute := range 30 {
		after := time.Duration(3+minute) * time.Minute
		if turn := fault.TurnOf(gate.Decide(greedy, eight(), start.Add(after))); turn.Place == 0 || turn.Wait != 0 {
			t.Fatalf("after %v it is told %+v", after, turn)
		}
		gate.Drop(offer(10+minute, 1).ID, start.Add(after))
		if gate.Decide(offer(100+minute, 21e6), eight(), start.Add(after)) != nil { // as it would if the second had room held
			t.Fatal("the limit is not where the documents say")
		}
	}
	gate.Drop(large.ID, start.Add(33*time.Minute))
	want(greedy, 33*time.Minute, true)
}

func TestRoomIsHeldOnTheRelaysOfARestrictedOffer(t *testing.T) {
	on := func(o admission.Offer, volunteers ...string) admission.Offer {
		o.Holders.Volunteers = volunteers
		return o
	}
	old, large := on(offer(9, 400e6), "0", "1", "2"), on(offer(1, 500e6), "0", "1", "2")
	gate := gateWith(old)
	want := asking(t, gate)
	if err := gate.Decide(large, eight(), start); fault.TurnOf(err).Place != 1 {
		t.Fatalf("it has no place in line: %v", err)
	}
	want(large, time.Minute, false)
	want(on(offer(2, 50e6), "0", "1", "2"), time.Minute, false)
	want(offer(3, 50e6), time.Minute, true)
	want(on(offer(4, 50e6), "3", "4", "5"), time.Minute, true)
	gate.Drop(old.ID, start.Add(time.Minute))
	want(large, time.Minute, true)
}

func TestManySlowUploadsKeepTheirRoom(t *testing.T) {
	gate := gateWith()
	want := asking(t, gate)
	for n := range 30 {
		want(offer(10+n, 50e6), 0, true)
	}
	want(offer(1, 500e6), 2*day, false)
}

// It never fits, and would otherwise keep every other offer out for a day.
func TestSmallOffersPassOneOfNearlyTheWholeNetworkAndDoNotDelayIt(t *testing.T) {
	old, huge := offer(3, 100e6), offer(1, 1.8e9)
	gate := gateWith(old)
	want := asking(t, gate)
	want(huge, 0, false)
	want(huge, time.Minute, false)
	passed := 0
	for gate.Decide(offer(10+passed, 5e6), eight(), start.Add(time.Minute)) == nil {
		passed++
	}
	if passed == 0 || passed > 10 {
		t.Errorf("%d small offers have passed it", passed)
	}
	gate.Drop(old.ID, start.Add(time.Minute))
	want(huge, time.Minute, true)
	want(offer(99, 5e6), time.Minute, true)
}

func TestOffersForAnyRelayDoNotStarveARestrictedOne(t *testing.T) {
	gate, restricted := gateWith(), offer(1, 350e6)
	restricted.Holders.Volunteers = []string{"0", "1", "2", "3"}
	for n := range 14 {
		gate.HandedOff(offer(10+n, 90e6), start)
	}
	for minute := range 14 {
		now := start.Add(time.Duration(minute) * time.Minute)
		if gate.Decide(restricted, eight(), now) == nil {
			if minute == 0 {
				t.Error("it never waited")
			}
			return
		}
		gate.Drop(offer(10+minute, 1).ID, now)
		next := offer(100+minute, 90e6)
		_ = gate.Decide(next, eight(), now) // it may have to wait
	}
	t.Error("it still waits after all earlier deliveries have ended")
}

// Each of five nodes hears of another offer last, and so each offer has four votes.
func TestABurstIsNotHandedOffBeyondTheLimit(t *testing.T) {
	var gates []*admission.Gate
	var offers []admission.Offer
	for n := range 5 {
		gates, offers = append(gates, gateWith()), append(offers, offer(1+n, 420e6))
	}
	for node, gate := range gates {
		for i := range 5 {
			asking(t, gate)(offers[(node+1+i)%5], 0, i < 4)
		}
	}
	handOffAllButTheLast(t, gates, offers, eight())
}

func handOffAllButTheLast(t *testing.T, gates []*admission.Gate, offers []admission.Offer, r *roster.Roster) {
	t.Helper()
	for i, o := range offers {
		votes := 0
		for _, gate := range gates {
			if gate.Finish(o, r, start) == nil {
				votes++
			}
		}
		if (votes >= 4) != (i < 4) {
			t.Fatalf("handoff %d has %d votes", i+1, votes)
		}
		for _, gate := range gates {
			gate.HandedOff(o, start)
		}
	}
}

// Two copies fit on two large volunteers, and so have a far greater limit than three.
func TestAnOfferOfAnotherShapeLetsNoBurstPassItsLimit(t *testing.T) {
	uneven := roster.New(relays(9e9, 9e9, 9e9, 1e9, 1e9, 1e9))
	tiny := offer(9, 1)
	tiny.Copies = 2
	limit := admission.Measure(uneven, 3, 1, day).Limit
	var gates []*admission.Gate
	var offers []admission.Offer
	for n := range 5 {
		gates, offers = append(gates, gateWith()), append(offers, offer(1+n, limit/15))
	}
	for node, gate := range gates {
		if err := gate.Decide(tiny, uneven, start); err != nil {
			t.Fatal(err)
		}
		for i := range 5 {
			if err := gate.Decide(offers[(node+1+i)%5], uneven, start); (err == nil) != (i < 4) {
				t.Fatalf("offer %d: %v", i+1, err)
			}
		}
	}
	handOffAllButTheLast(t, gates, offers, uneven)
}

// This marks a stated limit: offers for any relay fill half of the network before they leave room.
func TestARestrictedOfferOfMostOfItsRelaysIsPassed(t *testing.T) {
	gate, restricted := gateWith(), offer(1, 600e6)
	restricted.Holders.Volunteers = []string{"0", "1", "2", "3"}
	if err := gateWith().Decide(restricted, eight(), start); err != nil {
		t.Fatal(err)
	}
	const live = 9
	for n := range live {
		gate.HandedOff(offer(10+n, 90e6), start)
	}
	for minute := range 3 * live {
		now := start.Add(time.Duration(minute) * time.Minute)
		if gate.Decide(restricted, eight(), now) == nil {
			t.Fatal("the limit is not where the documents say")
		}
		gate.Drop(offer(10+minute, 1).ID, now)
		_ = gate.Decide(offer(10+live+minute, 90e6), eight(), now) // if it had to wait, the first would get its turn
	}
}
