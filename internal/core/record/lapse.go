package record

import (
	"fmt"
	"time"

	"baton/internal/core/identity"
)

// ErrLapsed means that a link was not used in time. It implies [ErrConflict].
var ErrLapsed = fmt.Errorf("%w: the link has lapsed, since it was not used in time", ErrConflict)

// LinkLapses returns when a line's link lapses, or zero if it never does or has an owner. The link's lifetime runs
// from the handoff, or from its naming if that is later.
func (r *Record) LinkLapses(line Recipient) time.Time {
	if line.Owner != (identity.ID{}) || r.HandedOff.IsZero() {
		return time.Time{}
	}
	return later(latest(line.issued, r.HandedOff), line.Lapse)
}

// LinkLapsed reports whether line is a link that has lapsed at now. now is by the record nodes' clocks.
func (r *Record) LinkLapsed(line Recipient, now time.Time) bool {
	at := r.LinkLapses(line)
	return !at.IsZero() && !now.Before(at)
}

// Locked reports whether a bid for link has had a quorum. That claim may be finished after the link has lapsed.
func (s *Set) Locked(link identity.ID) bool { return s.lockOf(link) != nil }
