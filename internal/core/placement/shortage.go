package placement

import (
	"baton/internal/core/fault"
	"baton/internal/core/roster"
)

// LeastCopies is how many copies of every lot come before any further copy, while the network is short of room.
const LeastCopies = 2

// Afforded returns how many of a lot's copies repair may make on r; see [roster.Shortage].
func Afforded(r *roster.Roster, lot, copies int) int {
	if r.Shortage().Hits(lot) {
		return min(copies, LeastCopies)
	}
	return copies
}

// checkAfforded returns an error if an upload is to give the lot no further holder, since room is short. That goes for
// every lot, since a healing sender needs all the room that is left for lots that have no copy.
func (s *search) checkAfforded() error {
	if s.cfg.Spread == 0 || !s.roster.ShortOfRoom() || len(s.held) < LeastCopies || s.reach == 0 {
		return nil
	}
	return fault.WithHint(
		fault.ForLackOfRelays(fault.Later.Errorf("no relay can take copy %d of a lot: the network is short of room, and keeps it for lots with fewer copies", len(s.held)+1)),
		"it needs more relays; `baton network status` says how much room is missing")
}
