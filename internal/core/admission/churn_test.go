package admission_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton/internal/core/admission"
	"baton/internal/core/codec"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/lab/kit/long"
)

// A watch is a record node's measure of some equal relays.
type watch struct {
	admission.Churn
	relays []roster.Relay
	rng    *rand.Rand
}

func newWatch(n int) *watch {
	w := &watch{relays: relays(slices.Repeat([]int64{1e12}, n)...), rng: rand.New(rand.NewPCG(1, 0))}
	for i := range w.relays {
		w.replace(i)
	}
	return w
}

func (w *watch) replace(i int) { binary.BigEndian.PutUint64(w.relays[i].ID[:], w.rng.Uint64()) }

const step = 20 * time.Minute

// pass replaces a share of the relays in each hour, and returns the share that admission then assumes.
func (w *watch) pass(span time.Duration, share float64) float64 {
	for range span / step {
		for i := range w.relays {
			if w.rng.Float64() < share*step.Hours() {
				w.replace(i)
			}
		}
		w.Observe(roster.New(slices.Clone(w.relays)), step)
	}
	return 1 / w.Life().Hours()
}

func within(t *testing.T, when string, got, least, most float64) {
	t.Helper()
	if got < least-1e-6 || got > most+1e-6 {
		t.Errorf("%s: %.2f%% an hour is assumed, want %.1f to %.1f", when, 100*got, 100*least, 100*most)
	}
}

func TestAdmissionFallsAtOnceAndRisesSlowly(t *testing.T) {
	long.Only(t)
	w := newWatch(500)
	w.pass(step, 0)
	within(t, "at the start", w.pass(0, 0), 0.25, 1)
	within(t, "after a quiet day", w.pass(day+step, 0.01), 0.048, 0.05)
	within(t, "after a quiet month", w.pass(30*day, 0.01), 1.0/31, 1.0/31)
	within(t, "two hours into a storm", w.pass(2*time.Hour, 0.2), 0.12, 0.22)
	within(t, "after a day of it", w.pass(day, 0.2), 0.17, 0.22)
	saved, err := codec.Decode[admission.Churn](codec.Encode(w.Churn))
	if err != nil {
		t.Fatal(err)
	}
	w.Churn = saved
	within(t, "four weeks and a restart later", w.pass(28*day, 0.01), 0.17, 0.22)
	within(t, "when it is a month ago", w.pass(3*day, 0.01), 1.0/31, 1.0/31)
}

func TestWhatLowersNoAdmission(t *testing.T) {
	for name, c := range map[string]struct {
		relays int
		hourly func(w *watch, hour int)
	}{
		"a small network loses three": {8, func(w *watch, hour int) {
			if hour >= 45 {
				w.replace(hour % 8)
			}
		}},
		"the node loses its own link": {200, func(w *watch, _ int) { w.Observe(roster.New(nil), step) }},
		"a few come and go, and boast": {200, func(w *watch, _ int) {
			for i := range 2 {
				w.replace(i)
				w.relays[i].Capacity, w.relays[i].Uplink = 1<<50, 1<<40
			}
		}},
	} {
		w := newWatch(c.relays)
		for hour := range 48 {
			w.pass(time.Hour, 0)
			c.hourly(w, hour)
		}
		if w.pass(step, 0); w.Life() < placement.MeanLife {
			t.Errorf("%s: relays are taken to stay for %v", name, w.Life())
		}
	}
}
