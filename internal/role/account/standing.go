package account

import (
	"slices"
	"time"

	"baton/internal/core/record"
)

// The record's states say what is signed, and a receipt stays on record when its signer is
// revoked. That signer may be a stranger with a misdirected link. So every count, list, report
// and event goes by the standings below, for which such a receipt is nobody's.

// RevokedReader is the standing of a delivery that the record calls delivered, for a reader who
// is revoked. Its part of the record does not show whether the right people have signed.
const RevokedReader record.State = "revoked"

// standingOf is the one rule for how a recipient stands.
func standingOf(r record.Recipient) record.RecipientState {
	if r.Revoked {
		return record.Revoked
	}
	return r.State
}

// standing is the one rule for how a delivery stands. s has the recipients of r.
func (s Status) standing(r *record.Record) record.State {
	_, named := s.Signed()
	switch {
	case r.State != record.Delivered || r.Arrived():
		return r.State
	case s.Partial && named == 0:
		return RevokedReader
	case s.Cancelled:
		return record.Cancelled
	case s.Released:
		return record.Expired
	}
	return record.InCustody
}

// endsByCancel reports whether a cancel is why r's data goes. One that comes after the release changes nothing.
// The votes to release a delivered one all give that as their reason, so they don't show which came first.
func endsByCancel(r *record.Record) bool {
	return r.Cancelled && r.State != record.Expired && (len(r.Release) == 0 || !r.Arrived())
}

// Signed counts the recipients that have signed, and all that must. Revoked ones are in neither.
func (s Status) Signed() (complete, named int) {
	for _, recipient := range s.Recipients {
		if recipient.Standing == record.Complete {
			complete++
		}
		if recipient.Standing != record.Revoked {
			named++
		}
	}
	return complete, named
}

// Arrived reports whether every recipient who is not revoked has signed, and there is one.
func (s Status) Arrived() bool { return s.Standing == record.Delivered }

// SignedByReader reports whether s is one house's part of a record, and that house has signed.
// What became of the delivery for the others takes nothing from that.
func (s Status) SignedByReader() bool {
	complete, named := s.Signed()
	return s.Partial && named > 0 && complete == named
}

// Takers returns the members of a team who have collected the key or signed, and so may have the files.
func (r Recipient) Takers() []Recipient {
	return slices.DeleteFunc(slices.Clone(r.Team), func(member Recipient) bool { return !member.Collected && member.State != record.Complete })
}

// SignedThoughRevoked reports whether the record has a receipt of r's that counts for nothing.
func (r Recipient) SignedThoughRevoked() bool {
	return r.State == record.Complete && r.Standing == record.Revoked
}

// Unsigned returns the recipients that must sign, and have not. None must for a delivery that is
// cancelled, and none who has signed for a later version.
func (s Status) Unsigned() []Recipient {
	return slices.DeleteFunc(slices.Clone(s.Recipients), func(r Recipient) bool {
		return s.Standing == record.Cancelled || r.Standing == record.Complete || r.Standing == record.Revoked || s.HasLater(r)
	})
}

// Deadline returns when the relays delete the data at the latest, or the zero time if that is open or past.
func (s Status) Deadline() time.Time {
	if !s.held() {
		return time.Time{}
	} else if s.Expires.IsZero() || !s.KeptUntil.IsZero() && s.KeptUntil.Before(s.Expires) {
		return s.KeptUntil
	}
	return s.Expires
}
