package recipient

import (
	"context"

	"baton/internal/core/crypt"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/remote/census"
	"baton/internal/remote/holder"
)

// An Access is a user's way to a delivery's relays and keys: as its sender, a deputy, a recipient or a link's owner. It
// signs nothing.
type Access struct {
	Record *record.Record
	Census *census.Census // has asked nobody yet
	s      *session
}

// OpenAccess reads the record and the roster. The caller closes the result.
func OpenAccess(ctx context.Context, opts Options) (*Access, error) {
	s := newSession(ctx, opts)
	s.heals = true
	c, err := s.newCensus(ctx, holder.NewWindow(opts.Client.Line()))
	if err != nil {
		s.close()
		return nil, err
	}
	return &Access{s.record, c, s}, nil
}

// Close ends a's calls.
func (a *Access) Close() { a.s.close() }

// IsSender reports whether the user has the sender's key.
func (a *Access) IsSender() bool { return a.s.Home.Key.ID() == a.Record.Sender }

// CheckKeyed returns why the user may not work with the package's key and its relays now, or nil.
func (a *Access) CheckKeyed() error {
	if a.IsSender() || a.s.healsLender() {
		return nil
	}
	switch me, err := a.s.ownEntry(a.Record); {
	case err != nil:
		return err
	case me.Revoked:
		return revoked(a.Record)
	case a.Record.Ended():
		return ended(a.Record)
	case !me.Collected:
		return fault.WithHint(fault.NotFound.Errorf("you have not collected the key of delivery %s", a.Record.ID.Short()), "ask its sender, or a recipient who has the files")
	}
	return nil
}

// Key returns the package's key, if [Access.CheckKeyed] allows it.
func (a *Access) Key(ctx context.Context) (crypt.Key, error) {
	if a.IsSender() {
		return crypt.PackageKey(a.s.Home.Key, a.Record.Admitted.Salt), nil
	}
	return a.s.unwrap(ctx, a.s.me.PackageKey, a.Record.Admitted.PackageKey)
}

// LotRoots returns the roots that the seal covers.
func (a *Access) LotRoots(ctx context.Context) ([]digest.Hash, error) {
	err := a.s.loadLotRoots(ctx)
	return a.s.lotRoots, err
}

// Lender returns the census of the lots that a patch borrows, which has asked nobody yet, and the lender's lot roots.
func (a *Access) Lender(ctx context.Context) (*census.Census, []digest.Hash, error) {
	lender, lots, err := a.s.lender(ctx)
	if err != nil {
		return nil, nil, err
	}
	return lender.borrowedCensus(a.Census, lots), lender.lotRoots, nil
}
