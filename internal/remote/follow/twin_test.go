package follow

import (
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
)

func TestTheLaterTwinStopsWhateverItsClockSays(t *testing.T) {
	const now, day = 1.8e12, 86_400_000
	running := wire.Process{Boot: roster.Boot{1}, Started: now - 100*day, Age: 100 * day}
	if size := int64(len(codec.Encode(running))); size > wire.Twin.MaxRequestBytes {
		t.Errorf("a process takes %d bytes, which earlier versions refuse", size)
	}
	stops := func(own, other wire.Process) bool {
		f := &Follower{twin: make(chan error, 1)}
		f.meet(own, other, "")
		return len(f.twin) > 0
	}
	for name, later := range map[string]wire.Process{
		"a slow clock":       {Started: 1, Age: 900},
		"a fast clock":       {Started: now + day, Age: 900},
		"an earlier version": {Started: now},
		"a moment later":     {Started: running.Started + 10, Age: running.Age - 10},
		"then, and slow":     {Started: 1, Age: running.Age - 10},
	} {
		if stops(running, later) || !stops(later, running) {
			t.Errorf("%s: the later copy is not the one that stops", name)
		}
	}
}

// Each measures its own age after it has heard the other's.
func TestADelayNeverStopsTheEarlierTwin(t *testing.T) {
	for _, gap := range []int64{0, 10, 400, 5000} {
		for _, delay := range []int64{0, 20, 4900, 60_000} {
			f := &Follower{twin: make(chan error, 1)}
			f.meet(wire.Process{Boot: roster.Boot{1}, Started: 1.8e12, Age: 100 + gap + delay}, wire.Process{Started: 1, Age: 100}, "")
			if len(f.twin) > 0 {
				t.Errorf("it stops for a copy that began %d ms later, after a delay of %d ms", gap, delay)
			}
		}
	}
}
