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
	return limit{line.issued, line.Lapse}.end(r.HandedOff)
}

// A limit is the time that one naming gives a link.
type limit struct {
	issued time.Time
	lapse  time.Duration
}

func (l limit) end(handedOff time.Time) time.Time { return later(latest(l.issued, handedOff), l.lapse) }

// LinkLimit returns the time limit with which a line's link was issued. Its Lapse is less if it has been named
// again with [Record.LapseFrom].
func (r *Record) LinkLimit(line Recipient) time.Duration {
	moved := limit{line.issued, line.Lapse}.end(r.HandedOff).Sub(line.first.end(r.HandedOff))
	if moved.Abs() <= resolution {
		return line.first.lapse
	}
	return line.Lapse
}

// LapseFrom returns the Lapse with which a naming of that date leaves the end of a line's link where it is.
func (r *Record) LapseFrom(line Recipient, date time.Time) time.Duration {
	end := r.LinkLapses(line)
	if end.IsZero() {
		return r.LinkLimit(line)
	}
	return max(end.Sub(latest(Claimed(date.UnixMilli()), r.HandedOff)), time.Nanosecond)
}

// LinkLapsed reports whether line is a link that has lapsed at now. now is by the record nodes' clocks.
func (r *Record) LinkLapsed(line Recipient, now time.Time) bool {
	at := r.LinkLapses(line)
	return !at.IsZero() && !now.Before(at)
}

// Locked reports whether a bid for link has had a quorum. That claim may be finished after the link has lapsed.
func (s *Set) Locked(link identity.ID) bool { return s.lockOf(link) != nil }
