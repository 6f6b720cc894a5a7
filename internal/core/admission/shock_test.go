package admission_test

import (
	"testing"
	"time"

	"baton/internal/core/admission"
)

// lose takes a third of the relays for good.
func (w *watch) lose() { w.relays = w.relays[:len(w.relays)*2/3] }

func TestAdmissionFallsAtAShockAndIsBackWithinHours(t *testing.T) {
	for minutes := 0; minutes < 60; minutes += 20 {
		w := newWatch(900)
		before := w.pass(2*day+time.Duration(minutes)*time.Minute, 0.05)
		w.lose()
		within(t, "just after a third left", w.pass(step, 0.05), 0.15, 1)
		within(t, "four hours later", w.pass(4*time.Hour, 0.05), 0.04, 1.2*before)
		within(t, "two days later", w.pass(2*day, 0.05), 0.04, 1.1*before)
		w.lose()
		within(t, "two days after a second shock", w.pass(2*day, 0.05), 1.1*before, 0.08)
	}
}

func TestAStormIsNoShock(t *testing.T) {
	for hours := 3; hours <= 6; hours++ {
		w := newWatch(900)
		w.pass(2*day, 0.05)
		w.pass(time.Duration(hours)*time.Hour, 0.25)
		within(t, "four hours after it", w.pass(4*time.Hour, 0.05), 0.11, 0.25)
	}
}

func TestAHeadcountTellsOfAnExodusForADay(t *testing.T) {
	for name, c := range map[string]struct {
		counts []int // one for each ten minutes
		want   admission.Exodus
	}{
		"a network grows":             {[]int{0, 10, 50, 100}, admission.Exodus{}},
		"one of four leaves":          {[]int{4, 4, 3, 3}, admission.Exodus{}},
		"a slow decline":              {[]int{100, 97, 94, 91, 88, 85, 82, 80, 77, 74, 71}, admission.Exodus{}},
		"a restart":                   {[]int{100, 20, 95, 100}, admission.Exodus{}},
		"a third in two steps":        {[]int{100, 75, 67, 68, 68}, admission.Exodus{Left: 33, Of: 100, Ago: 20 * time.Minute}},
		"all":                         {[]int{100, 0}, admission.Exodus{Left: 100, Of: 100}},
		"others join, hours later":    {[]int{100, 67, 67, 67, 67, 67, 67, 67, 67, 100}, admission.Exodus{Left: 33, Of: 100, Ago: 80 * time.Minute}},
		"it is over a day ago":        {append([]int{100}, make([]int, 150)...), admission.Exodus{}},
		"a larger one comes after it": {[]int{100, 75, 75, 75, 75, 75, 75, 75, 75, 30}, admission.Exodus{Left: 45, Of: 75}},
	} {
		var h admission.Headcount
		for _, relays := range c.counts {
			h.Observe(relays, 10*time.Minute)
		}
		if got := h.Exodus(); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
