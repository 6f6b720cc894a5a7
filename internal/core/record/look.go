package record

import (
	"fmt"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/statement"
)

var (
	errLinkRevoked = fmt.Errorf("%w: the sender has revoked the link", ErrConflict)
	errLinkUsed    = fmt.Errorf("%w: the link was already used by someone else", ErrConflict)
	// ErrLapsed means that a link was not used in time. It implies [ErrConflict].
	ErrLapsed = fmt.Errorf("%w: the link has lapsed, since it was not used in time", ErrConflict)
)

// LinkLapses returns when a line's link lapses, or zero if it never does or has an owner.
// Its time runs from the handoff, or from its naming if that is later.
func (r *Record) LinkLapses(line Recipient) time.Time {
	if line.Owner != (identity.ID{}) || r.HandedOff.IsZero() {
		return time.Time{}
	} else if line.issued.After(r.HandedOff) {
		return later(line.issued, line.Lapse)
	}
	return later(r.HandedOff, line.Lapse)
}

// LinkLapsed reports whether a line is a link whose time is over at now, by a record node's date.
func (r *Record) LinkLapsed(line Recipient, now time.Time) bool {
	at := r.LinkLapses(line)
	return !at.IsZero() && !now.Before(at)
}

// Unused returns the line of a link that someone may still claim at now. Its
// errors are [ErrContext] for a key that is no link of r, which may be nil, and [ErrConflict].
func (r *Record) Unused(link identity.ID, now time.Time) (line Recipient, _ error) {
	if r != nil {
		if at, named := r.index[link]; named {
			line = r.Recipients[at]
		}
	}
	switch {
	case line.Link == "":
		return line, fmt.Errorf("%w: the link", ErrContext)
	case line.Revoked:
		return line, errLinkRevoked
	case line.Owner != identity.ID{}:
		return line, errLinkUsed
	case r.Ended():
		return line, fmt.Errorf("%w: the delivery is %s", ErrConflict, r.State)
	case r.LinkLapsed(line, now):
		return line, ErrLapsed
	}
	return line, nil
}

// Locked reports whether a bid for link has had a quorum. That claim may be finished after the link's time.
func (s *Set) Locked(link identity.ID) bool { return s.lockOf(link) != nil }

// Cover returns what one who looks by a link is shown: the offer, the seal, the versions before and after, and the sender's name.
func (s *Set) Cover(link identity.ID) (entries []Entry, from network.Name) {
	sealed := false
	for _, it := range s.frame().common {
		if kind := it.kind(); kind == kindOffer || kind == kindSeal && !sealed || kind == kindVersion || kind == kindReplacement {
			entries, sealed = append(entries, it.Entry), sealed || kind == kindSeal
		}
	}
	for _, it := range s.frame().about[link] {
		if naming, ok := it.body.(statement.Recipients); ok {
			from = naming.From
		}
	}
	return entries, from
}
