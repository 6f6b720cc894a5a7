package account

// This file decides what the later versions of a package mean for the recipients of an earlier one. Lists, watches
// and waits all go by it.

import (
	"context"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/series"
	"baton/internal/remote/quorum"
)

// followedBy returns s with [Recipient.StillAwaited] set, given the versions that came after it. A later version
// takes over a recipient whom it names, unless it has come to nothing: it is cancelled, or s has outlasted it.
func (s Status) followedBy(later []Status) Status {
	if !s.Replaced() {
		return s
	}
	var takenOver, signed houseSet
	for _, next := range later {
		void := next.HandedOff.IsZero() || next.Cancelled || next.Standing == record.Expired && s.held()
		for _, r := range next.Recipients {
			if r.Standing == record.Complete {
				signed.add(r)
			}
			if r.Standing == record.Complete || !void {
				takenOver.add(r)
			}
		}
	}
	s.Recipients = slices.Clone(s.Recipients)
	_, named := s.Signed()
	s.signedLater = named > 0
	for i, r := range s.Recipients {
		s.Recipients[i].StillAwaited = r.owesReceipt() && !takenOver.has(r)
		s.signedLater = s.signedLater && (!r.owesReceipt() || signed.has(r))
	}
	return s
}

func (r Recipient) owesReceipt() bool {
	return r.Standing != record.Complete && r.Standing != record.Revoked
}

// A houseSet knows a recipient of one version again in another: by a key, or by the name of a link or a team.
type houseSet map[houseMark]bool

type houseMark struct {
	key  identity.ID
	name string
}

func marksOf(r Recipient) (marks []houseMark) {
	for _, member := range append([]Recipient{r, {ID: r.Owner}}, r.Team...) {
		if member.ID != (identity.ID{}) && !member.Revoked {
			marks = append(marks, houseMark{key: member.ID})
		}
	}
	if r.Link || r.Team != nil {
		marks = append(marks, houseMark{name: series.HouseKey(r.Name)})
	}
	return marks
}

func (set *houseSet) add(r Recipient) {
	if *set == nil {
		*set = houseSet{}
	}
	r.Revoked = false // a revocation is the sender's word on that recipient too
	for _, mark := range marksOf(r) {
		(*set)[mark] = true
	}
}

func (set *houseSet) has(r Recipient) bool {
	return slices.ContainsFunc(marksOf(r), func(mark houseMark) bool { return (*set)[mark] })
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
