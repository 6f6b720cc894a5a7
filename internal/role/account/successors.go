package account

// This file decides what the later versions of a package mean for the recipients of an earlier one. Lists, watches
// and waits all go by it.

import (
	"context"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/series"
	"baton/internal/remote/quorum"
)

// followedBy returns s with [Recipient.StillAwaited] set, given the versions that came after it. A later version
// takes over a recipient whom it names, unless it has come to nothing: it is cancelled, or s has outlasted it. Then
// only a receipt for it counts, and not even that for someone whom the sender has since added to s.
func (s Status) followedBy(later []Status) Status {
	if !s.Replaced() {
		return s
	}
	named, signed, signedVoid := houseSet{}, houseSet{}, houseSet{}
	for _, next := range later {
		void := next.HandedOff.IsZero() || next.Cancelled || next.Standing == record.Expired && s.held()
		for _, r := range next.Recipients {
			if !void {
				named.add(r)
			}
			r.Team = slices.DeleteFunc(slices.Clone(r.Team), func(member Recipient) bool { return member.Standing != record.Complete })
			if r.Standing == record.Complete && void {
				signedVoid.add(r)
			} else if r.Standing == record.Complete {
				signed.add(r)
			}
		}
	}
	s.Recipients = slices.Clone(s.Recipients)
	_, standing := s.Signed()
	s.signedLater = standing > 0
	for i, r := range s.Recipients {
		owes := r.owesReceipt() && !signed.has(r, time.Time{}) && !signedVoid.has(r, r.Added)
		s.Recipients[i].StillAwaited = owes && !named.has(r, time.Time{})
		s.signedLater = s.signedLater && !owes
	}
	return s
}

func (r Recipient) owesReceipt() bool {
	return r.Standing != record.Complete && r.Standing != record.Revoked
}

// A houseSet knows a recipient of one version again in another: by a key, or by the name of a link or a team. It has
// the time at which each was named.
type houseSet map[houseMark]time.Time

type houseMark struct {
	key  identity.ID
	name string
}

func marksOf(r Recipient) (marks []houseMark) {
	for _, member := range append([]Recipient{{ID: r.ID}, {ID: r.Owner}}, r.Team...) {
		if member.ID != (identity.ID{}) && !member.Revoked {
			marks = append(marks, houseMark{key: member.ID})
		}
	}
	if r.Link || r.Team != nil {
		marks = append(marks, houseMark{name: series.HouseKey(r.Name)})
	}
	return marks
}

func (set houseSet) add(r Recipient) {
	for _, mark := range marksOf(r) {
		set[mark] = r.Added
	}
}

// has reports whether r is in the set, and was named no earlier than since.
func (set houseSet) has(r Recipient, since time.Time) bool {
	return slices.ContainsFunc(marksOf(r), func(mark houseMark) bool {
		added, is := set[mark]
		return is && !added.Before(since)
	})
}

// AddedAfter reports whether the sender has named the user for s after naming them for another version. It is for a
// recipient's statuses, which have only the user's own lines.
func (s Status) AddedAfter(other Status) bool {
	return len(other.Recipients) > 0 && slices.ContainsFunc(s.Recipients, func(r Recipient) bool {
		return !slices.ContainsFunc(other.Recipients, func(theirs Recipient) bool { return !r.Added.After(theirs.Added) })
	})
}

// followSuccessors applies [Status.followedBy] to those of a listing's statuses that the user manages. It reads the
// later versions that the listing and the cache both lack.
func (a *Account) followSuccessors(ctx context.Context, viewer Viewer, all []Status, kept known, catalog quorum.Catalog) error {
	byID := make(map[delivery.ID]Status, len(all))
	for _, s := range all {
		byID[s.Delivery] = s
	}
	find := func(id delivery.ID) (Status, error) {
		if s, has := byID[id]; has {
			return s, nil
		} else if s, has := kept.current(id, catalog); has {
			return s, nil
		}
		found, err := a.Records.Read(ctx, id)
		if err == nil {
			byID[id] = viewer.Status(found)
		}
		return byID[id], err
	}
	for i, s := range all {
		if !s.Replaced() || s.Cancelled || !viewer.Manages(s) || !slices.ContainsFunc(s.Recipients, Recipient.owesReceipt) {
			continue
		}
		var later []Status
		for last := s; last.Replaced(); {
			next, err := find(last.ReplacedBy)
			if fault.NotFound.Has(err) || err == nil && (next.From != s.From || next.Version <= last.Version) {
				break
			} else if err != nil {
				return err
			}
			later, last = append(later, next), next
		}
		all[i] = s.followedBy(later)
	}
	return nil
}
