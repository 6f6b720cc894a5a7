package account

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/series"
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

// Among returns s with all the versions of its package, which come oldest first, and says who has which.
func (v Viewer) Among(s Status, versions []*record.Record) Status {
	if s.Version == 0 {
		return s
	}
	var later []Status
	for _, r := range versions {
		if s.Versions = append(s.Versions, Edition{r.Number(), r.ID, standing(r)}); r.Number() > s.Version {
			later = append(later, v.Status(r))
		}
	}
	if v.Manages(s) {
		s = s.followedBy(later)
	}
	s.Signers = v.signers(versions)
	lineless := make(map[identity.ID]Recipient, len(s.Signers))
	for _, signer := range s.Signers {
		lineless[signer.ID] = signer
	}
	signers := maps.Clone(lineless)
	credit := func(line *Recipient) {
		line.HasVersion, line.HasDelivery = signers[line.ID].HasVersion, signers[line.ID].HasDelivery
		delete(lineless, line.ID)
	}
	s.Recipients = slices.Clone(s.Recipients)
	for i := range s.Recipients {
		house := &s.Recipients[i]
		house.Team = slices.Clone(house.Team)
		credit(house)
		for j := range house.Team {
			member := &house.Team[j]
			if credit(member); house.State == record.Waiting && member.Standing == record.Waiting && member.HasVersion > house.HasVersion {
				house.ID, house.HasVersion, house.HasDelivery = member.ID, member.HasVersion, member.HasDelivery // any of them could stand for the team
			}
		}
		if len(house.Team) == 1 && series.CameByLink(versions, house.ID, house.Name) {
			house.Owner = house.ID
		}
	}
	for _, signer := range s.Signers {
		if _, is := lineless[signer.ID]; is && !s.Partial {
			s.Others = append(s.Others, signer)
		}
	}
	return s
}

// signers returns a line for each key that has signed for one of the versions. No two of those that are revoked, and
// no two of the rest, have the same name.
func (v Viewer) signers(versions []*record.Record) (lines []Recipient) {
	type label struct {
		name    string
		revoked bool
	}
	bearers := map[label]int{}
	for _, signer := range series.Signers(versions) {
		line := v.line(signer.Version, signer.Line)
		line.State, line.Time, line.Percent = record.Complete, signer.Line.Time, 100
		line.HasVersion, line.HasDelivery = signer.Version.Number(), signer.Version.ID
		if line.Revoked = signer.Revoked; line.Revoked {
			line.Standing = record.Revoked
		}
		if team := signer.Line.Team; team != "" {
			line.Team = []Recipient{line}
			line.Name = cmp.Or(series.House(signer.Version, signer.Line), team+" ("+cmp.Or(line.Name, line.Member, line.ID.Short())+")")
		}
		bearers[label{line.Name, line.Revoked}]++
		lines = append(lines, line)
	}
	for i, line := range lines {
		if line.Name != "" && bearers[label{line.Name, line.Revoked}] > 1 {
			lines[i].Name += " (" + line.ID.Short() + ")"
		}
	}
	return lines
}

// Having returns those of Signers for whom a version is the latest that they have signed for.
func (s Status) Having(version delivery.ID) []Recipient {
	return slices.DeleteFunc(slices.Clone(s.Signers), func(r Recipient) bool { return r.HasDelivery != version })
}
