package record

import (
	"errors"
	"slices"

	"baton/internal/core/fault"
	"baton/internal/core/statement"
)

// checkFormat checks that the offer's format allows the item.
func (s *Set) checkFormat(it *item) error {
	old, allowed := s.admitted.Format == statement.Format1, true
	switch b := it.body.(type) {
	case statement.Terms, statement.Cancel:
		allowed = old
	case statement.Amendment, statement.Cancellation, statement.Timestamp, statement.LinkClaim, statement.Loan, statement.Expiry, statement.Appointment:
		allowed = !old
	case statement.Recipients:
		allowed = old && b.Plain() || !old && len(b.Named) == 1
	case statement.Version:
		allowed = !old && fitsOffer(b, s.admitted.Geometry)
	case statement.Revoke:
		allowed = (old || len(b.Revoked) == 1) && (b.Meant == statement.Meant{} || s.admitted.Format >= statement.Format3)
	case statement.Complete:
		allowed = old || b.Time == 0
	}
	if !allowed {
		return fault.Integrity.Errorf("a delivery of format %d takes no such %s statement", s.admitted.Format, it.kind())
	}
	return nil
}

// checkKey refuses an author with a weak key, for which anyone can sign. Format 1 accepted such keys, and refusing
// them there would make the whole record unreadable.
func (s *Set) checkKey(it *item) error {
	if s.admitted.Format == statement.Format1 || it.kind() == kindTimestamp || it.kind() == kindRelease || it.kind() == kindExpiry {
		return nil
	}
	return it.Statement.Author.Check()
}

// AddReadable is like [Set.Add], for entries from a peer that may run a later version. It skips the entries that
// this program can't read, and those that may depend on them, and returns how many it skipped.
func (s *Set) AddReadable(entries ...Entry) (_ *Set, skipped int, err error) {
	readable := slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool {
		_, err := parse(e)
		return err != nil
	})
	skipped = len(entries) - len(readable)
	added, err := s.Add(readable...)
	if skipped == 0 || !errors.Is(err, ErrContext) {
		return added, skipped, err
	}
	for _, e := range readable { // a peer sends each entry after those that it depends on
		if added, err = s.Add(e); errors.Is(err, ErrContext) {
			skipped++
		} else if err != nil {
			return nil, skipped, err
		} else {
			s = added
		}
	}
	return s, skipped, nil
}

// WithoutSecondReceipts returns entries without the receipts of recipients who already have a receipt in s. In
// format 1 a receipt carries a time, which a second receipt would change.
func (s *Set) WithoutSecondReceipts(entries []Entry) []Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool {
		if e.Statement.Kind != kindComplete || s.admitted == nil || s.admitted.Format != statement.Format1 {
			return false
		}
		it, err := parse(e)
		return err == nil && s.rival(it) != nil && s.checkStatement(it) == nil
	})
}
