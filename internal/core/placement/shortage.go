package placement

import (
	"slices"

	"baton/internal/core/fault"
	"baton/internal/core/roster"
)

// LeastCopies is how many copies of every lot come before any further copy, while the network is short of room.
const LeastCopies = 2

// Afforded returns how many of a lot's copies repair may make on r; see [roster.Shortage]. A lot that is [Exposed]
// gets its third even then.
func Afforded(r *roster.Roster, lot, copies int, exposed bool) int {
	switch {
	case !r.Shortage().Hits(lot):
		return copies
	case exposed:
		return min(copies, LeastCopies+1)
	}
	return min(copies, LeastCopies)
}

// Exposed reports whether the lot in a column has two holders, who alone hold more lots of its stripe than parity could
// rebuild. stripe has each lot's volunteers, each once. Lots with fewer holders don't count: they get room first anyway.
func Exposed(parity, column int, stripe [][]string) bool {
	pair, alike := stripe[column], 0
	for _, holders := range stripe {
		if len(pair) == LeastCopies && len(holders) == LeastCopies && slices.Contains(holders, pair[0]) && slices.Contains(holders, pair[1]) {
			alike++
		}
	}
	return alike > parity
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
