package account

import (
	"context"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/listing"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/home/memo"
	"baton/internal/role/recipient"
)

// Replaced reports whether its sender has handed off a later version.
func (s Status) Replaced() bool { return s.ReplacedBy != delivery.ID{} }

// VersionOf returns the number of one of [Status.Versions], from 1, or 0 for any other delivery.
func (s Status) VersionOf(id delivery.ID) int { return slices.Index(s.Versions, id) + 1 }

// HasLater reports whether one of its recipients has signed for a later version.
func (s Status) HasLater(r Recipient) bool { return s.VersionOf(r.Latest) > s.VersionOf(s.Delivery) }

// versionsBefore returns the versions up to r, oldest first, or nil if it is the only one.
func versionsBefore(r *record.Record) (versions []delivery.ID) {
	if r.Version != nil {
		versions = slices.Clone(r.Version.Earlier)
		slices.Reverse(versions)
	} else if r.ReplacedBy == (delivery.ID{}) {
		return nil
	}
	return append(versions, r.ID)
}

// listedChanges compares a version's files with those of the latest earlier one that the home has listed, if any.
func (a *Account) listedChanges(r *record.Record, files *listing.Listing) *recipient.Changes {
	for _, id := range slices.Backward(versionsBefore(r)) {
		if earlier := memo.Files(a.Home, id); earlier != nil && id != r.ID {
			same := files.Counterparts(earlier)
			return &recipient.Changes{Since: id, Changes: files.Since(earlier, func(i int) bool { return files.Entries[i].ModTime != earlier.Entries[same[i]].ModTime })}
		}
	}
	return nil
}

// VersionsOf returns r and those of its other versions that the user can read.
func (a *Account) VersionsOf(ctx context.Context, r *record.Record) (versions []*record.Record, err error) {
	versions = append(versions, r)
	Viewer{}.Status(r).among(func(id delivery.ID) (Status, bool) {
		if err != nil {
			return Status{}, false
		}
		other, failed := a.Read(ctx, id, "")
		if failed == nil {
			versions = append(versions, other)
			return Viewer{}.Status(other), true
		} else if !fault.NotFound.Has(failed) {
			err = failed
		}
		return Status{}, false
	})
	return versions, err
}

// Among returns s with all of its versions, and says which one each recipient has.
func (v Viewer) Among(s Status, versions []*record.Record) Status {
	return s.among(func(id delivery.ID) (Status, bool) {
		if at := slices.IndexFunc(versions, func(r *record.Record) bool { return r.ID == id }); at >= 0 {
			return v.Status(versions[at]), true
		}
		return Status{}, false
	})
}

// amongEachOther is [Viewer.Among] for all of a list.
func amongEachOther(all []Status) {
	plain := map[delivery.ID]Status{}
	for _, s := range all {
		if s.Versions != nil {
			plain[s.Delivery] = s
		}
	}
	for i, s := range all {
		all[i] = s.among(func(id delivery.ID) (Status, bool) { other, ok := plain[id]; return other, ok })
	}
}

func (s Status) among(read func(delivery.ID) (Status, bool)) Status {
	if s.Versions == nil {
		return s
	}
	s.Versions, s.Recipients = slices.Clone(s.Versions[:s.VersionOf(s.Delivery)]), slices.Clone(s.Recipients)
	s.Others = nil
	cancelled := 0 // of the later versions
	for at := 0; at < len(s.Versions); at++ {
		version, known := s, true
		if s.Versions[at] != s.Delivery {
			version, known = read(s.Versions[at])
		}
		if !known || version.From != s.From {
			continue
		}
		s.noteSigners(version)
		s.noteOwners(version)
		if at >= s.VersionOf(s.Delivery) && version.Standing == record.Cancelled {
			cancelled++
		}
		if next := version.ReplacedBy; at == len(s.Versions)-1 && version.Replaced() && !slices.Contains(s.Versions, next) && at < 2*statement.MaxEarlier {
			s.Versions = append(s.Versions, next)
		}
	}
	s.LaterCancelled = cancelled > 0 && cancelled == len(s.Versions)-s.VersionOf(s.Delivery)
	return s
}

// noteOwners finds the houses that s names because they used a link to another version.
func (s *Status) noteOwners(version Status) {
	for i, house := range s.Recipients {
		if len(house.Team) == 1 && slices.ContainsFunc(version.Recipients, func(r Recipient) bool { return r.Owner == house.ID && r.Name == house.Name }) {
			s.Recipients[i].ByEarlierLink = true
		}
	}
}

// noteSigners takes the receipts of a version that is later than any before.
func (s *Status) noteSigners(version Status) {
	for _, signer := range slices.Clone(version.Recipients) {
		if signer.State != record.Complete {
			continue
		}
		named := false
		for _, lines := range [][]Recipient{s.Recipients, s.Others} {
			for i := range lines {
				if lines[i].isHouseOf(signer, !s.revokes(signer.ID) && !version.revokes(lines[i].ID)) {
					lines[i].Latest, named = version.Delivery, true
				}
			}
		}
		if !named && !s.Partial {
			signer.Latest = version.Delivery
			s.Others = append(s.Others, signer)
		}
	}
}

func (s Status) revokes(key identity.ID) bool {
	return slices.ContainsFunc(s.Recipients, func(r Recipient) bool { return r.Revoked && r.ID == key })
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
