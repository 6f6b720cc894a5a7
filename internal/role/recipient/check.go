package recipient

import (
	"context"
	"os"
	"path/filepath"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/engine/download"
	"baton/internal/engine/machine"
	"baton/internal/files/dest"
	"baton/internal/files/objectstore"
)

// Check reports whether the file or folder at path holds exactly the bytes of a delivery that this user has
// collected or is a deputy for. It needs no relay, so for a recipient it works after the relays have deleted the
// data. A difference is an error of class [fault.Integrity] that names the files. So is a file that the package
// does not have.
func Check(ctx context.Context, opts Options, path string) (*Sums, error) {
	return inSession(ctx, opts, func(s *session) (*Sums, error) { return s.check(ctx, path) })
}

func (s *session) check(ctx context.Context, path string) (*Sums, error) {
	if err := s.loadCollected(ctx); err != nil {
		return nil, err
	}
	t, err := s.newTransfer(ctx)
	if err != nil {
		return nil, err
	}
	c := &inspection{transfer: t, path: path}
	err = t.run(ctx, c, false)
	if t.pkg.sums.stopTrail(); c.view != nil {
		_ = c.view.Close() // it was only read
	}
	return t.pkg.sums, err
}

func (s *session) loadCollected(ctx context.Context) error {
	s.looks = true
	if err := s.load(ctx); err != nil {
		return err
	} else if !s.me.Collected {
		return fault.WithHint(fault.NotFound.Errorf("you have not collected the key of delivery %s", s.Delivery.Short()), "receive it first")
	}
	if _, asDeputy := s.deputysLine(s.record); asDeputy && s.released() { // the record nodes delete a deputy's keys with the data
		return fault.WithHint(fault.NotFound.Errorf("delivery %s has ended, so a deputy can no longer compare files with it", s.Delivery.Short()), "ask the sender or a recipient for a proof with files")
	}
	return nil
}

// An inspection is the operation of [Check].
type inspection struct {
	*transfer
	path    string
	view    inspected
	differs differences
}

// inspected are the files or objects that a check reads.
type inspected interface {
	openContents
	Conflicts([]dest.Difference) error
	Extra(context.Context) ([]string, error)
}

func (c *inspection) inspect(ctx context.Context) (inspected, error) {
	if c.Store != nil {
		return c.Store.Inspect(ctx, c.path, c.Delivery, c.pkg.listing, listing.Selection{})
	}
	view, err := dest.Inspect(ctx, c.path, c.pkg.listing)
	if err != nil {
		return nil, suggestInner(err, filepath.Join(c.path, c.pkg.listing.Name))
	}
	return view, nil
}

func (c *inspection) step(ctx context.Context, job machine.Job) (_ machine.Event, err error) {
	switch job.(type) {
	case download.Prepare:
		if c.view, err = c.inspect(ctx); err != nil {
			return nil, err
		}
		c.useFiles(ctx, c.view)
		return download.Plan{Check: true}, nil
	case download.Check:
		return c.checkBytes(ctx)
	}
	if wrong := c.differs.take(c.pkg); len(wrong) > 0 {
		return nil, fault.Integrity.Wrap(c.view.Conflicts(wrong))
	}
	c.pkg.sums.awaitTrail()
	c.keepLock()
	c.keepSums()
	if objects, stored := c.view.(objectstore.View); stored {
		objects.Verified()
	}
	return download.Ended{}, refuseExtra(ctx, c.view)
}

func (c *inspection) store(ctx context.Context, index int, sealed []byte) (bool, error) {
	return false, c.differs.compare(ctx, c.pkg, index, sealed, false)
}

// suggestInner adds a hint for a user who has named the folder around the package.
func suggestInner(err error, inner string) error {
	if _, missing := os.Lstat(inner); missing != nil {
		return err
	}
	return fault.WithHint(err, "did you mean "+printable.Text(inner)+"?")
}

// checkBytes plans to fetch the pieces that tell which files differ, if some do and a holder is left.
func (c *inspection) checkBytes(ctx context.Context) (plan download.Plan, err error) {
	p := c.pkg
	marks, err := openMarks(p.memo)
	if err != nil {
		return plan, err
	}
	defer marks.close()
	m := newMeter(c.geometry, c.Progress, "checking", c.geometry.ContentBytes)
	v := &verifier{transfer: c.transfer, marks: marks, has: p.whole, read: m.seeRead, passed: m.pass}
	// Every lot is whole here, so no piece is unproven unless another is wrong.
	found, err := v.run(ctx)
	if err == nil && !found.differ() {
		m.finish()
	}
	return download.Plan{Fetch: c.differs.suspect(p, found)}, err
}
