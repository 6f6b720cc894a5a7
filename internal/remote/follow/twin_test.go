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
		"a moment later":     {Started: running.Started + 10, Age: running.Age + 20},
	} {
		if stops(running, later) || !stops(later, running) {
			t.Errorf("%s: the later copy is not the one that stops", name)
		}
	}
}
