package host

import (
	"testing"
	"time"

	"baton/internal/engine/machine"
)

func TestAMachinesTimeCountsSleepAndNeverRunsBack(t *testing.T) {
	var seen []time.Time
	h := New(Config{Machine: script(func(now time.Time, _ machine.Event, _ *machine.Effects) { seen = append(seen, now) })})
	h.phase = running
	var steady time.Duration
	date := h.clock.date
	h.clock.read = func() (time.Duration, time.Time) { return steady, date }
	h.step(machine.Tick{})
	for i, passes := range []struct{ steady, date, want time.Duration }{
		{time.Second, time.Second, time.Second},
		{time.Second, time.Hour, time.Hour},         // it slept
		{time.Second, -24 * time.Hour, time.Second}, // its date was set back
		{time.Second, time.Minute, time.Minute},     // and it slept again
	} {
		steady, date = steady+passes.steady, date.Add(passes.date)
		if h.step(machine.Tick{}); seen[i+1].Sub(seen[i]) != passes.want {
			t.Errorf("%+v: the machine sees %v pass", passes, seen[i+1].Sub(seen[i]))
		}
	}
}
