package account

import (
	"context"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/role/sender"
	"baton/internal/system/progress"
)

// A Lineage relates a delivery to the other versions of its package. It is zero if there are no other versions.
type Lineage struct {
	Version    int         `json:"version,omitempty"` // from 1
	Replaces   delivery.ID `json:"replaces,omitzero"`
	ReplacedBy delivery.ID `json:"replaced_by,omitzero"`
	// BorrowsFrom is the earlier version whose data on the relays holds what has not changed.
	BorrowsFrom delivery.ID `json:"borrows_from,omitzero"`
	// ChangesOnly says that the relays hold only what has changed. Each recipient needs its own copy of the version that this replaces.
	ChangesOnly bool `json:"changes_only,omitempty"`
}

// LineageOf returns what a record says, in the form that people and scripts get.
func LineageOf(l record.Lineage) Lineage {
	if l.Version == nil && !l.Replaced() {
		return Lineage{}
	}
	shown := Lineage{Version: l.Number(), Replaces: l.Replaces(), ReplacedBy: l.ReplacedBy, ChangesOnly: l.ChangesOnly()}
	if l.Borrows() {
		shown.BorrowsFrom = l.Patch().Base
	}
	return shown
}

// Replaced reports whether the sender has handed off a later version.
func (l Lineage) Replaced() bool { return l.ReplacedBy != delivery.ID{} }

// sizeOf returns the size of a delivery's files, or 0 if it is not known. A bare offer may be that of a version's
// changes alone, so only the home that made it can tell.
func (v Viewer) sizeOf(r *record.Record) int64 {
	if sender.Declared(r) || r.Admitted.Requested() != nil {
		return r.Whole().ContentBytes
	} else if v.home == nil {
		return 0
	}
	return sender.SizeOf(v.home, r.ID)
}

// HasSize reports whether Bytes is known; see [Viewer.sizeOf].
func (s Status) HasSize() bool { return s.Bytes != 0 || len(s.Recipients) > 0 }

// An Edition is one of the versions of a package.
type Edition struct {
	Version  int          `json:"version"`
	Delivery delivery.ID  `json:"delivery"`
	Standing record.State `json:"standing"`
}

// Series returns r and those of its other versions that the user may read, the oldest first.
func (a *Account) Series(ctx context.Context, r *record.Record) ([]*record.Record, error) {
	return progress.Await(ctx, a.Progress, func() ([]*record.Record, error) { return a.Records.Series(ctx, r) })
}

// Among returns s with all the versions in series, and says which of them each recipient has.
func (v Viewer) Among(s Status, series []*record.Record) Status {
	if s.Version == 0 {
		return s
	}
	s.Recipients = slices.Clone(s.Recipients)
	for _, r := range series {
		other := v.Status(r)
		s.Versions = append(s.Versions, Edition{r.Number(), r.ID, other.Standing})
		for _, house := range other.Recipients {
			if house.State == record.Complete && !s.noteSigner(house, other, r.Number()) && !s.Partial {
				house.HasVersion, house.HasDelivery = r.Number(), r.ID
				s.Others = append(s.Others, house)
			}
			for _, member := range house.Team { // a team's line has only its first signer's id
				if member.State == record.Complete {
					s.noteSigner(member, other, r.Number())
				}
			}
		}
	}
	return s
}

// noteSigner takes a receipt for a version that is later than any before, and reports whether s has a line for it.
func (s *Status) noteSigner(signer Recipient, version Status, number int) (named bool) {
	for _, lines := range [][]Recipient{s.Recipients, s.Others} {
		for i := range lines {
			if lines[i].isHouseOf(signer, !s.revokes(signer.ID) && !version.revokes(lines[i].ID)) {
				lines[i].HasVersion, lines[i].HasDelivery, named = number, version.Delivery, true
			}
		}
	}
	return named
}

func (s Status) revokes(key identity.ID) bool {
	return slices.ContainsFunc(s.Recipients, func(r Recipient) bool {
		return slices.ContainsFunc(append(slices.Clip(r.Team), r), func(one Recipient) bool { return one.Revoked && one.ID == key })
	})
}

// isHouseOf reports whether a receipt for another version is r's too. A link or a team is known by the
// sender's name for it if both keys are trusted: one that either version revokes may have been someone else.
func (r Recipient) isHouseOf(signer Recipient, trusted bool) bool {
	signed := func(line Recipient) bool { return line.ID == signer.ID }
	if r.Team == nil && signed(r) || slices.ContainsFunc(r.Team, func(member Recipient) bool { return signed(member) && member.Revoked == r.Revoked }) {
		return true
	}
	return (r.Link || r.Team != nil) && (signer.Link || signer.Team != nil) && r.Name == signer.Name && trusted && !r.Revoked && !signer.Revoked
}

// Having returns those for whom a version is the latest that they have signed for.
func (s Status) Having(version delivery.ID) []Recipient {
	return slices.DeleteFunc(slices.Concat(s.Recipients, s.Others), func(r Recipient) bool { return r.HasDelivery != version })
}
