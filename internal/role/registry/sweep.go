package registry

import (
	"context"
	"slices"
	"time"

	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

const sweepEvery = 500 * time.Millisecond

// sweepLoop counts time in sweeps and not by a clock. So a node that was paused
// or starved does not blame the relays for it, and a clock's jump means nothing.
func (s *Service) sweepLoop(ctx context.Context) {
	for pause := sweepEvery; wait.Sleep(ctx, pause) == nil; pause = s.sweep(pause) {
		if s.config.Promised != nil {
			promised := s.config.Promised(s.Roster())
			s.mu.Lock()
			s.promised = promised
			s.mu.Unlock()
		}
		if s.config.OnOldRelays != nil {
			s.onOldRelays.Store(s.config.OnOldRelays(s.Roster()))
		}
	}
}

// sweep counts the time since the last sweep, and returns the time until the next.
func (s *Service) sweep(since time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	down := s.pace().Down
	s.warmUp = max(s.warmUp-since, 0)
	overdue := 0
	for _, m := range s.members {
		if m.silence += since; m.silence > down/2 {
			overdue++
		}
	}
	if s.suspect(2*overdue > len(s.members)) {
		down += max(s.timers.Grace, down/2)
	}
	for id, m := range s.members {
		if s.config.Members.Withdrawn(s.ledger.View()[id].Serial) {
			s.drop(id, "invite withdrawn")
		} else if m.silence > down {
			s.drop(id, "silent or unreachable")
		}
	}
	s.checkClock()
	return max(sweepEvery, s.pace().Coarse())
}

// suspect notes whether most relays are silent at once. The likeliest cause is this node's own connection, so it
// waits longer before it drops them, and tells followers not to rely on what it leaves out until all could have
// come back.
func (s *Service) suspect(now bool) bool {
	if now && !s.suspicion {
		s.config.Log.Warn("most relays fell silent at once; this node's own link may be at fault", "relays", len(s.members))
	}
	if s.suspicion = now; now {
		s.warmUp = s.pace().Down
	}
	return now
}

// unsettle notes that the node turned a relay away only for trouble of its own,
// so that followers don't rely on what it leaves out.
func (s *Service) unsettle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.warmUp = s.pace().Down
}

func (s *Service) checkClock() {
	var offsets []time.Duration
	for _, m := range s.members {
		if m.offset.Abs() > wire.ClockTolerance {
			offsets = append(offsets, m.offset)
		}
	}
	off := 2*len(offsets) > len(s.members)
	if off && !s.clockOff {
		slices.Sort(offsets)
		s.config.Log.Warn("this machine's clock differs from most relays'", "offset", offsets[len(offsets)/2].Round(time.Minute))
	}
	s.clockOff = off
}
