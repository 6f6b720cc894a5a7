package admission_test

import (
	"strings"
	"testing"
	"time"

	"baton/internal/core/admission"
)

func TestCopiesBeyondAnOfferCountAgainstItsQuota(t *testing.T) {
	const quota = 200e6
	first, next := withQuota(eves(1, quota/2-1e6), quota), withQuota(eves(2, quota/2-1e6), quota)
	admitted := first.Copies * first.Geometry.Lots()
	for _, c := range []struct {
		name   string
		counts []int // of the first offer's copies, in turn
		ended  bool
		fits   bool
	}{
		{name: "a tenth more is free", counts: []int{admitted + admitted/10}, fits: true},
		{name: "a fifth more is charged", counts: []int{admitted + admitted/5}},
		{name: "the charge goes with the copies", counts: []int{3 * admitted, admitted}, fits: true},
		{name: "the charge goes with the delivery", counts: []int{3 * admitted}, ended: true, fits: true},
	} {
		gate, now := gateWith(first, withQuota(eves(3, 1), quota)), time.Time{}
		for _, copies := range c.counts {
			gate.Placed(first, copies)
		}
		if c.ended {
			gate.Drop(first.ID, now)
		}
		if err := gate.Decide(offer(4, quota/2), eight(), now); err != nil {
			t.Errorf("%s: another user's offer: %v", c.name, err)
		}
		if err := gate.Decide(next, eight(), now); c.fits != (err == nil) || err != nil && !strings.Contains(err.Error(), "beyond those asked for") {
			t.Errorf("%s: the next offer got %v", c.name, err)
		}
	}
}

func TestAnExcessDoesNotHoldUpAHandoff(t *testing.T) {
	o, gate := withQuota(eves(1, 100e6), 100e6), gateWith()
	gate.Enter(o, time.Time{})
	gate.Placed(o, 2*admission.FreeCopies(o.Geometry, o.Copies))
	if err := gate.Finish(o, eight(), time.Time{}); err != nil {
		t.Fatal(err)
	}
}
