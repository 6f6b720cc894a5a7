package record

import (
	"errors"
	"slices"

	"baton/internal/core/fault"
	"baton/internal/core/statement"
)

// checkFormat reports whether the rules that the offer states allow it.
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
		allowed = old || len(b.Revoked) == 1
	case statement.Complete:
		allowed = old || b.Time == 0
	}
	if !allowed {
		return fault.Integrity.Errorf("a delivery of format %d takes no such %s statement", s.admitted.Format, it.kind())
	}
	return nil
}

// checkKey refuses an author for whom anyone can sign. Format 1 took such keys, and
// to refuse them there would make the whole record unreadable.
func (s *Set) checkKey(it *item) error {
	if s.admitted.Format == statement.Format1 || it.kind() == kindTimestamp || it.kind() == kindRelease || it.kind() == kindExpiry {
		return nil
	}
	return it.Statement.Author.Check()
}

// AddReadable is [Set.Add] for a peer that may run a later version. It leaves out
// the entries that this program can't read, and those that may rest on them, and
// returns how many.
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
	for _, e := range readable { // a peer sends each after those that it rests on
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

// WithoutSecondReceipts returns entries without the receipts of those who have one
// in s. In format 1 a receipt has a time, and another would change it.
func (s *Set) WithoutSecondReceipts(entries []Entry) []Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool {
		if e.Statement.Kind != kindComplete || s.admitted == nil || s.admitted.Format != statement.Format1 {
			return false
		}
		it, err := parse(e)
		return err == nil && s.rival(it) != nil && s.checkStatement(it) == nil
	})
}
