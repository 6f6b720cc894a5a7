package recipient

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/mech/dest"
)

// maxExtraShown bounds the warnings about files that the package does not have.
const maxExtraShown = 20

// Check reports whether the file or folder at path holds exactly the bytes of a
// delivery that this user has collected. It needs no relay, so it works after the
// release. A difference is an error of class [fault.Integrity] that names the
// files. Files that the package does not have draw a warning.
func Check(ctx context.Context, opts Options, path string) error {
	s := newSession(ctx, opts)
	defer s.close()
	if err := s.load(ctx); err != nil {
		return err
	}
	if !s.me.Collected {
		return fault.WithHint(fault.NotFound.Errorf("you have not collected the key of delivery %s", s.Delivery.Short()), "receive it first")
	}
	p, err := s.open(ctx, false)
	if err != nil {
		return err
	}
	p.packageKey = start(s.tasks, s.collect)
	view, err := dest.Inspect(ctx, path, p.listing)
	if err != nil {
		return suggestInner(err, filepath.Join(path, p.listing.Name))
	}
	defer view.Close()
	if err := s.checkBytes(ctx, p, view); err != nil {
		return err
	}
	return s.warnOfExtra(ctx, view)
}

// suggestInner helps one who has named the folder around the package.
func suggestInner(err error, inner string) error {
	if _, missing := os.Lstat(inner); missing != nil {
		return err
	}
	return fault.WithHint(err, "did you mean "+printable.Text(inner)+"?")
}

func (s *session) checkBytes(ctx context.Context, p *parcel, view *dest.View) error {
	marks, err := p.memo.openMarks()
	if err != nil {
		return err
	}
	defer marks.close()
	m := newMeter(s.geometry, s.Progress, "checking", s.geometry.ContentBytes)
	v := &verifier{session: s, parcel: p, files: view, marks: marks, has: p.whole, read: m.see, passed: m.pass}
	found, err := v.run(ctx)
	if err != nil {
		return err
	}
	// Every lot is whole here, so no piece is unproven unless another is wrong.
	if len(found.wrong) > 0 {
		return fault.Integrity.Wrap(view.Conflicts(p.ranges(found.wrong)))
	}
	m.finish()
	return nil
}

func (s *session) warnOfExtra(ctx context.Context, view *dest.View) error {
	extra, err := view.Extra(ctx)
	for _, path := range extra[:min(len(extra), maxExtraShown)] {
		s.Progress.Warn(printable.Text(path) + ": not part of the delivery")
	}
	if more := len(extra) - maxExtraShown; more > 0 {
		s.Progress.Warn(fmt.Sprintf("%d more are not part of the delivery", more))
	}
	return err
}
