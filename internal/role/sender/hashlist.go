package sender

import (
	"context"
	"errors"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/files/mhl"
	"baton/internal/role/sender/encode"
)

// attemptsHasher returns the hasher for the present attempt's hash list, or nil if no list is wanted.
func (s *send) attemptsHasher() *mhl.Hasher {
	if s.hasher == nil && s.Hashed != nil {
		s.hasher = mhl.List{Listing: s.source.Listing()}.NewHasher()
	}
	return s.hasher
}

// listHashes gives [Options.Hashed] the hashes of a delivery that is handed off.
func (s *send) listHashes(ctx context.Context, sent Result) error {
	if s.unread {
		if err := s.checkResumedSource(ctx, sent.Delivery); err != nil {
			return err
		}
	}
	switch err := s.hashRest(ctx, sent); {
	case err == nil:
		return s.Hashed(s.source.Listing(), s.hasher.Hashes())
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case errors.Is(err, encode.ErrChanged):
		return fault.Local.Errorf("delivery %s is handed off, but no hash list is written: the source has changed since", sent.Delivery.Short())
	default:
		return fault.Local.Errorf("delivery %s is handed off, but no hash list is written: %w", sent.Delivery.Short(), err)
	}
}

// hashRest hashes the rows that this run has not read. In a run that only reports an earlier delivery, that is
// every row.
func (s *send) hashRest(ctx context.Context, sent Result) error {
	e, err := s.newEncoder()
	if err == nil && s.patch != nil {
		return s.hashWhole(ctx)
	} else if err != nil || e.Hasher.Has(listing.Range{Length: e.Geometry.ContentBytes}) {
		return err
	}
	err = s.matchRoot(ctx, e, sent.Root)
	for row := 0; row < e.Geometry.Rows() && err == nil; row++ {
		if e.IsUnlisted(row) {
			err = e.Compare(ctx, row)
			s.Progress.Advance(0)
		}
	}
	return err
}
