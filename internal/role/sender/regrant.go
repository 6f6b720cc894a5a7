package sender

import (
	"cmp"
	"context"
	"slices"

	"baton/internal/core/fault"
	"baton/internal/core/record"
)

// A precedent is an earlier delivery that the last scan repeats.
type precedent struct {
	*record.Record
	again  bool // it was begun with [Options.Again]
	exact  bool // it has the scan's size, and not more files
	stands bool // it was handed off, and is not called off
}

// calledOff reports whether a delivery is cancelled or has expired, and so says nothing of who is to have the files.
func (s *send) calledOff(ctx context.Context, known *record.Record) bool {
	return known.State == record.Cancelled || known.State == record.Expired || s.inOvertime(ctx, known)
}

// refuseRevokedInAny fails if the last scan repeats one of others in which some of its
// recipients are revoked, unless a later one that it repeats has overruled that.
func (s *send) refuseRevokedInAny(ctx context.Context, others []former) error {
	all, err := s.precedents(ctx, others)
	if err != nil {
		return err
	}
	for i, p := range all {
		revoked := s.addressees().revokedIn(p.Record)
		for _, later := range all[:i] {
			revoked = later.leaves(revoked, p)
		}
		if !revoked.empty() {
			return fault.WithHint(s.errRevoked(revoked, p.Record), revokedHint)
		}
	}
	return nil
}

// leaves returns those who are revoked in an earlier precedent, and for whom p does not overrule that. It does so for those whom
// it serves in the other's place, and for those whom it names if the user asked for it again after the revocation.
func (p precedent) leaves(revoked Addressees, earlier precedent) Addressees {
	if p.stands && (p.exact || !earlier.exact) {
		revoked = revoked.missing(p.Record, true)
	}
	if p.again {
		revoked = revoked.missing(p.Record, false).with(revoked.revokedSince(earlier.Record, p.Admitted.Time))
	}
	return revoked
}

// precedents returns those among others, the newest first.
func (s *send) precedents(ctx context.Context, others []former) (all []precedent, _ error) {
	for _, f := range others {
		if repeats, err := s.repeats(f); err != nil {
			return nil, err
		} else if !repeats {
			continue
		}
		if known, err := s.readOf(ctx, f.ID); err != nil {
			return nil, err
		} else if known != nil {
			all = append(all, precedent{known, f.Again, f.Bytes == s.source.Listing().ContentBytes(), known.Certificate != nil && !s.calledOff(ctx, known)})
		}
	}
	slices.SortFunc(all, func(a, b precedent) int { return cmp.Compare(b.Admitted.Time, a.Admitted.Time) })
	return all, nil
}
