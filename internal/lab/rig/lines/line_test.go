package lines

import (
	"testing"
	"time"
)

func TestALineKeepsItsRateAndDropsWhatOverfillsItsQueue(t *testing.T) {
	l := newLine(1e6, 100*time.Millisecond)
	var passed int
	for at := time.Duration(0); at < time.Second; at += 500 * time.Microsecond { // twice its rate
		if left, ok := l.pass(at, 1000); ok {
			if passed++; left != time.Duration(passed)*time.Millisecond {
				t.Fatalf("packet %d left at %s", passed, left)
			}
		}
	}
	if passed != 1100 {
		t.Errorf("%d packets passed, want a second's worth and a queue's", passed)
	}
}

var siteTrips = [][]time.Duration{1: {2: 250 * time.Millisecond}, 2: {1: 250 * time.Millisecond}}

func TestABrokenRelayHasTroubleWithHalfOfItsPeersBothWays(t *testing.T) {
	broken := Place{number: 1, Region: 1, Broken: true}
	var troubled int
	for number := 2; number < 1002; number++ {
		peer := Place{number: number, Region: 2, Trip: 50 * time.Millisecond}
		delay, loss := (&Net{Seed: 7, RoundTrips: siteTrips}).path(broken, peer)
		if _, back := (&Net{Seed: 7, RoundTrips: siteTrips}).path(peer, broken); back != loss || delay != 150*time.Millisecond {
			t.Fatalf("peer %d: delay %s, loss %v there and %v back", number, delay, loss, back)
		}
		if loss > 0 {
			troubled++
		}
		peer.Sound = true
		if _, loss := (&Net{Seed: 7, RoundTrips: siteTrips}).path(broken, peer); loss > 0 {
			t.Fatalf("it has trouble with record node %d", number)
		}
	}
	if troubled < 450 || troubled > 550 {
		t.Errorf("it has trouble with %d of 1,000 peers", troubled)
	}
}

func TestAPortHoldsPacketsUntilTheyHavePassedItsDownlink(t *testing.T) {
	p := new(Net).Add(Place{}, 8, 0, 1500)
	p.expect(&packet{data: make([]byte, 1000), due: 20 * time.Millisecond})
	p.expect(&packet{data: make([]byte, 500), due: 10 * time.Millisecond})
	for _, step := range []struct {
		now, wait time.Duration
		bytes     int
	}{
		{0, 10 * time.Millisecond, 0},
		{10 * time.Millisecond, 500 * time.Microsecond, 0},
		{30 * time.Millisecond, 0, 500},
		{30 * time.Millisecond, 0, 1000},
	} {
		if data, wait := p.next(step.now); len(data) != step.bytes || wait != step.wait {
			t.Errorf("at %s: %d bytes and a wait of %s, want %+v", step.now, len(data), wait, step)
		}
	}
}
