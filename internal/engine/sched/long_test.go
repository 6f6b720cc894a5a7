package sched

import (
	"testing"
	"time"

	"baton/internal/engine/machine"
	"baton/internal/engine/tuning"
)

func TestWindowsAreLongOnlyWhileTheUsersOwnLinkSetsThePace(t *testing.T) {
	const line, flowRate = 5e6, 50e3
	for name, c := range map[string]struct {
		change func(*Scheduler, *flow)
		want   int
	}{
		"quiet relays":         {func(*Scheduler, *flow) {}, 4 * flowRate},
		"a fast flow":          {func(_ *Scheduler, f *flow) { f.bytes = line / 10 }, tuning.LongWindowBytes},
		"eight seconds left":   {func(s *Scheduler, _ *flow) { s.totals.Left = 8 * line }, 0},
		"buffers for 4 s":      {func(s *Scheduler, _ *flow) { s.config.Budget.Limit = 4 * line }, 2 * flowRate},
		"a disk that lags":     {func(s *Scheduler, _ *flow) { s.config.Budget.Limit, s.config.Spare = 0, 1<<20 }, 0},
		"busy relays":          {func(s *Scheduler, _ *flow) { s.apart = tuning.BusyShare }, 0},
		"too few pongs to say": {func(s *Scheduler, _ *flow) { s.compared = 10 }, 0},
		"a slow holder":        {func(_ *Scheduler, f *flow) { f.peer.uplink = 2 * flowRate }, 0},
		"a slow link":          {func(s *Scheduler, _ *flow) { s.best = 125e3 }, 0},
		"a limit":              {func(s *Scheduler, _ *flow) { s.config.Limit = line }, 0},
	} {
		s := New(Config{Budget: &machine.Budget{Limit: 100 * line}})
		s.now, s.best, s.totals.Left, s.compared = s.opened.Add(time.Minute), line, 3600*line, tuning.GaugeMemory
		moving := meter{bytes: flowRate, seconds: 1}
		f := &flow{meter: moving, moved: 1 << 30, peer: &peer{meter: moving, uplink: line}}
		c.change(s, f)
		if got := s.longWindow(f); got != c.want {
			t.Errorf("%s: %d bytes, want %d", name, got, c.want)
		}
	}
}
