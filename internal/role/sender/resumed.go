package sender

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"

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

// checkResumedPaths refuses to report a delivery of other paths as the handoff of these.
func (s *send) checkResumedPaths(id delivery.ID) error {
	if s.Edits == id || s.attempt != nil && s.attempt.id() == id {
		return nil
	}
	paths := s.Parts
	if len(paths) == 0 {
		paths = []string{s.Path}
	}
	for _, path := range paths {
		if _, err := os.Stat(path); err != nil {
			return nil //nolint:nilerr // nothing shows where it leads
		}
	}
	dir, a, _ := s.findJournal(id) // without it, the record is all that is known
	if a == nil || a.RealKey == "" || a.Request == nil || s.hasPathsOf(filepath.Base(dir), a) {
		return nil
	}
	return fault.WithHint(fault.Usage.Errorf("delivery %s, which was to be resumed, is of other paths", id.Short()), "send without resuming it")
}
