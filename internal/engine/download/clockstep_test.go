package download_test

import (
	"errors"
	"testing"
	"time"

	"baton/internal/core/wire"
	"baton/internal/engine/download"
	"baton/internal/engine/machine"
	"baton/internal/lab/seeded/world"
)

// A stepped machine finds its clock four days on, after a minute.
type stepped struct {
	*download.Machine
	rig *rig
}

func (s stepped) Step(now time.Time, event machine.Event, out *machine.Effects) {
	if s.rig.Elapsed() > time.Minute {
		now = now.Add(4 * 24 * time.Hour)
	}
	s.Machine.Step(now, event, out)
}

func TestAStepOfTheClockIsNoTimeOfWaiting(t *testing.T) {
	r := small(t, 3)
	r.unheard, r.wanted = true, download.Between(r.g.ListingPieces(), r.g.Pieces())
	for _, m := range r.relays {
		m.refusal = wire.Unknown
	}
	r.user.Start(stepped{r.newMachine(true), r}, r.do)
	if err := r.Run(5*time.Minute, func() bool { return r.user.Finished }); !errors.Is(err, world.ErrTimeUp) {
		t.Fatalf("the wait has ended: %v", errors.Join(err, r.user.Err))
	}
}
