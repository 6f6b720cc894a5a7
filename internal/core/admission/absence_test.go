package admission_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton/internal/core/admission"
	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
)

const round = 2 * time.Minute

// settledWatch returns a measure of half-full relays that has seen a day and some rounds of the given churn.
func settledWatch(seed uint64, churn float64) *watch {
	w := newWatch(200)
	w.rng = rand.New(rand.NewPCG(seed, 1))
	for i := range w.relays {
		w.relays[i].Free = w.relays[i].Capacity / 2
	}
	w.pass(day+time.Hour, churn)
	for range w.rng.IntN(30) {
		w.Observe(roster.New(slices.Clone(w.relays)), round)
	}
	return w
}

// roll has each relay stay away for some rounds, from one of the first spread rounds on, and calls back before its return.
func (w *watch) roll(spread, away int, back func(i int)) {
	for now := range spread + away {
		var up []roster.Relay
		for i := range w.relays {
			if now == i%spread+away {
				back(i)
			}
			if now < i%spread || now >= i%spread+away {
				up = append(up, w.relays[i])
			}
		}
		w.Observe(roster.New(up), round)
	}
}

func TestARollingRestartCountsForItsMinutes(t *testing.T) {
	for seed := range uint64(10) {
		w := settledWatch(seed, 0)
		spread, away := 5+w.rng.IntN(40), 1+w.rng.IntN(3)
		share, all, left := (time.Duration(away) * round).Hours(), 0.0, 0.0
		for _, stay := range w.Stays {
			all += stay.Weight
		}
		w.roll(spread, away, func(i int) {
			if i%100 == 0 { // the record node restarts too
				saved, err := codec.Decode[admission.Churn](codec.Encode(w.Churn))
				if err != nil {
					t.Fatal(err)
				}
				w.Churn = saved
			}
		})
		for _, hour := range w.Hours {
			if left += hour.Left; hour.Left < 0 {
				t.Errorf("seed %d: a return was taken off an hour that did not count the departure", seed)
			}
		}
		within(t, "for the restarts alone", left/all, share-0.001, share+0.001)
		within(t, "just after it", w.pass(0, 0), 0, 0.05+1.2*share)
		within(t, "a day after it", w.pass(day, 0), 0, 0.05)
	}
}

func TestAReturnWithoutTheDataOrTooLateIsADeparture(t *testing.T) {
	for seed := range uint64(10) {
		empty, late, replaced := settledWatch(seed, 0.05), settledWatch(seed, 0.05), settledWatch(seed, 0.05)
		empty.roll(20, 2, func(i int) {
			relay := &empty.relays[i]
			if relay.Free = relay.Capacity; i%2 == 0 { // repair refills it before the next round
				empty.Joined(relay)
				relay.Free = relay.Capacity / 2
			}
		})
		replaced.roll(20, 2, replaced.replace)
		if empty.Life() != replaced.Life() || empty.Life() > 2*time.Hour {
			t.Errorf("seed %d: relays stay for %v if they return empty, and %v if others take their place", seed, empty.Life(), replaced.Life())
		}
		replaced = settledWatch(seed, 0.05)
		late.roll(100, 30, func(int) {})
		replaced.roll(100, 30, replaced.replace)
		if late.Life() != replaced.Life() {
			t.Errorf("seed %d: relays stay for %v if they return after an hour, and %v if others take their place", seed, late.Life(), replaced.Life())
		}
	}
}

func TestADepartureCountsInFullUntilTheReturn(t *testing.T) {
	w := settledWatch(1, 0)
	w.Observe(roster.New(slices.Clone(w.relays[80:])), round)
	within(t, "a round after 40% left", w.pass(0, 0), 0.15, 1)
}

// Two nodes see the same relays leave for good. One of them also sees a third of the relays flap.
func TestFlappingHidesNoChurn(t *testing.T) {
	for seed := range uint64(10) {
		steady, flapping := settledWatch(seed, 0.05), settledWatch(seed, 0.05)
		period := 3 + steady.rng.IntN(30)
		for now := range 120 {
			var up []roster.Relay
			for i := range steady.relays {
				if steady.rng.Float64() < 0.2*round.Hours() {
					steady.replace(i)
				}
				if i%3 > 0 || (now+i/3)%period > 0 {
					up = append(up, steady.relays[i])
				}
			}
			steady.Observe(roster.New(slices.Clone(steady.relays)), round)
			flapping.Observe(roster.New(up), round)
		}
		if flapping.Life() >= steady.Life() || steady.Life() > 10*time.Hour {
			t.Errorf("seed %d: relays stay for %v, and for %v if some flap too", seed, steady.Life(), flapping.Life())
		}
	}
}

func TestAHistoryWithoutAbsencesOpens(t *testing.T) {
	type stay struct { // as f6dab36 saves it
		Lasted time.Duration
		Weight float64
	}
	w := settledWatch(1, 0.2)
	old := struct {
		Hours []admission.Hour
		Stays map[identity.ID]stay
	}{w.Hours, map[identity.ID]stay{}}
	for id, s := range w.Stays {
		old.Stays[id] = stay{s.Lasted, s.Weight}
	}
	opened, err := codec.Decode[admission.Churn](codec.Encode(old))
	if err != nil {
		t.Fatal(err)
	}
	opened.Follow(roster.New(slices.Clone(w.relays)), 0)
	for _, churn := range []*admission.Churn{&opened, &w.Churn} {
		churn.Observe(roster.New(slices.Clone(w.relays[50:])), round)
		churn.Observe(roster.New(slices.Clone(w.relays)), round)
	}
	if opened.Life() != w.Life() {
		t.Errorf("relays stay for %v by the old file, want %v", opened.Life(), w.Life())
	}
}
