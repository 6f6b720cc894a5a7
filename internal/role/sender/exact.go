package sender

import (
	"context"
	"errors"
	"fmt"

	"baton/internal/core/fault"
	"baton/internal/core/record"
)

// ErrDiffers means that an [Options.Exact] send has met an earlier delivery that is not as it asks.
var ErrDiffers = errors.New("has the same files for the same people")

// errOccupied means that a journal has an unfinished upload which the send must leave, so it needs another.
var errOccupied = errors.New("the journal is another upload's")

// spares reports whether known is an unfinished upload that the send may go on with, but not cancel.
func (s *send) spares(known *record.Record) bool {
	return s.Exact && known.State == record.Uploading && known.ID != s.Resume && known.ID != s.Edits
}

// checkExact returns nil if an edit, or a send that is [Options.Exact], can go on with known.
// An edit takes the place of what can't be changed to suit it.
func (s *send) checkExact(ctx context.Context, known *record.Record) error {
	edited := s.Edits == known.ID
	if !edited && !s.Exact {
		return nil
	}
	var why string
	last := s.lastRequest()
	otherHolders := s.Holders.Key() != last.Holders.Key()
	// A resumed send follows what its delivery was given since. A new one has only its form's terms.
	fresh := s.Exact && s.Resume != known.ID
	amended := fresh && !hasTerms(known, &s.Expires, &s.Keep)
	asksAnew := fresh || edited // an earlier version let a try go on with another title, and it keeps its upload
	switch {
	case asksAnew && s.retitled:
		why = "has another title or note"
	case asksAnew && s.Copies < known.Admitted.Copies:
		why = fmt.Sprintf("has %d copies for life", known.Admitted.Copies)
	case (otherHolders || fresh) && known.Holders.Widened(s.Holders).Key() != s.Holders.Key():
		why = fmt.Sprintf("may be held on any %s, and that can only be added to", known.Holders)
		edited = edited && otherHolders // an edit that leaves the regions as they were is not to cancel it
	case !edited && known.Certificate != nil && (otherHolders || s.Expires != last.Expires || s.Keep != last.Keep || amended):
		why = "has other terms"
	default:
		// The data goes no sooner than the form shows. A longer term stays, since the form may have been filled before that was given.
		if fresh && known.Expires != 0 && (s.Expires == 0 || s.Expires > known.Expires) {
			last.Expires, last.Expiring = known.Expires, termHistory{}
		}
		if fresh && s.Keep > known.Keep {
			last.Keep, last.Keeping = known.Keep, termHistory{}
		}
		return nil
	}
	if edited || s.Again {
		return s.startAnew(ctx, known, why)
	}
	return fault.WithHint(fault.Usage.Errorf("delivery %s %w, but %s", known.ID.Short(), ErrDiffers, why), "change that one, or add --again")
}
