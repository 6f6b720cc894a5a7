package record

import (
	"slices"
	"time"

	"baton/internal/core/identity"
)

// Pending reports whether the recipient is still expected to sign.
func (r Recipient) Pending() bool { return r.State != Complete && r.State != Revoked && !r.TeamSigned }

// Excuse returns b, knowing at now which of its recipients have no good invite left.
func (b Ballot) Excuse(withdrawn []identity.ID, now time.Duration) Ballot {
	if slices.ContainsFunc(withdrawn, func(id identity.ID) bool { return !slices.Contains(b.Excused, id) }) {
		b.ExcusedAt = now
	}
	b.Excused = withdrawn
	return b
}

// excusedExpiry returns when the delivery ends because all whom it waits for are
// withdrawn, or [Never]. The sender first has as long as a silent one to name
// others, since a withdrawal often stands for a lost key.
func (b Ballot) excusedExpiry(hoped *Set, keep time.Duration) time.Duration {
	if len(b.Excused) == 0 || !b.waitsOnlyForExcused(b.Set) || !b.waitsOnlyForExcused(hoped) {
		return Never
	}
	return max(after(b.Settled, keep), after(max(b.ExcusedAt, b.Handoff), b.Set.net.Timers.Abandon))
}

func (b Ballot) waitsOnlyForExcused(s *Set) bool {
	pending := s.head().census.pending
	return pending > 0 && pending == len(s.Pending(b.Excused))
}

// Pending returns those of some named keys whose lines are [Recipient.Pending].
func (s *Set) Pending(named []identity.ID) []identity.ID {
	return slices.DeleteFunc(slices.Clone(named), func(id identity.ID) bool {
		at, known := s.frame().blank.index[id]
		return !known || !s.line(at).Pending()
	})
}
