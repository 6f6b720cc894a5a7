package account

import (
	"slices"
	"time"

	"baton/internal/core/record"
)

// A recipient's state says what is signed, and a receipt stays on record when its signer is revoked. That signer
// may be a stranger with a misdirected link. So every count, list, report and event goes by the standing, which is
// the effective state, with such receipts left out.

// RevokedReader is the standing of a delivery that the record calls delivered, for a reader who
// is revoked. Its part of the record does not show whether the right people have signed.
const RevokedReader record.State = "revoked"

// standingOf returns a recipient's effective state. No other code decides that.
func standingOf(r record.Recipient) record.RecipientState {
	if r.Revoked {
		return record.Revoked
	}
	return r.State
}

// standing returns a delivery's effective state. No other code decides that.
func standing(r *record.Record) record.State {
	if r.State == record.Delivered && !r.Arrived() {
		return RevokedReader
	}
	return r.State
}

// endsByCancel reports whether r was cancelled before it could expire. Nobody cancels a delivery that is known to
// be released, so this also holds for a delivered one, although its votes to release give "delivered" as their
// reason.
func endsByCancel(r *record.Record) bool { return r.Cancelled && r.State != record.Expired }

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

// Arrived reports whether every recipient who is not revoked has signed. It is false if all are revoked.
func (s Status) Arrived() bool { return s.Standing == record.Delivered }

// Takers returns the members of a team who have collected the key or signed, and so may have the files.
func (r Recipient) Takers() []Recipient {
	return slices.DeleteFunc(slices.Clone(r.Team), func(member Recipient) bool { return !member.mayHaveFiles() })
}

// Singled returns the members of a team that its own line does not speak for: those who may have the files, and those
// who are revoked while the team is not.
func (r Recipient) Singled() []Recipient {
	return slices.DeleteFunc(slices.Clone(r.Team), func(member Recipient) bool { return !member.mayHaveFiles() && (!member.Revoked || r.Revoked) })
}

func (r Recipient) mayHaveFiles() bool { return r.Collected || r.State == record.Complete }

// Since returns when r got its standing.
func (r Recipient) Since() time.Time {
	if r.Standing == record.Revoked {
		return r.RevokedAt
	}
	return r.Time
}

// SignedThoughRevoked reports whether the record has a receipt of r's that counts for nothing.
func (r Recipient) SignedThoughRevoked() bool {
	return r.State == record.Complete && r.Standing == record.Revoked
}
