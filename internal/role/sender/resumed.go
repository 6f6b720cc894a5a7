package sender

import (
	"cmp"
	"context"
	"errors"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
)

// checkResumedSource makes sure that the source is still that of a delivery which was found finished without a look at it.
func (s *send) checkResumedSource(ctx context.Context, id delivery.ID) error {
	other := fault.Local.Errorf("delivery %s is handed off, but the source is not known to be what it was then", id.Short())
	if s.attempt == nil || s.attempt.id() != id {
		return other
	}
	if err := s.scan(ctx, s.Progress.Warn); err != nil {
		return err
	}
	if same, err := s.adoptListing(); !same {
		return cmp.Or(err, other)
	}
	e, err := s.newEncoder()
	if err == nil {
		err = s.matchBytes(func() error { return s.compare(ctx, e, s.earlier) })
	}
	if errors.Is(err, errChanged) {
		return other
	}
	return err
}
