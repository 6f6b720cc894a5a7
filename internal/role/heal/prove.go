package heal

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"

	"baton/internal/core/custody"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/merkle"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/files/tree"
	"baton/internal/system/progress"
)

// A lot is a missing lot whose pieces have matched its signed root.
type lot struct {
	index int
	head  custody.Head
	maker *maker
	// spool has the pieces that were derived from their rows, which would each cost a whole row to make again. It is
	// nil if there are none.
	spool   *os.File
	spooled []bool // by row
}

// piece makes one of l's pieces again.
func (l *lot) piece(row int, sealed []byte) (err error) {
	if l.spool != nil && l.spooled[row] {
		_, err = l.spool.ReadAt(sealed, int64(row)*int64(len(sealed)))
		err = fault.Local.Wrap(err)
	} else {
		err = l.maker.seal(l.maker.geometry.Index(l.index, row), sealed, func() {})
	}
	if err == nil && merkle.Piece(sealed) != l.head.Pieces[row] {
		return fmt.Errorf("%w: they have changed since they were checked", ErrDiffers)
	}
	return err
}

func (l *lot) keep(row int, sealed []byte) (err error) {
	if l.spool == nil {
		if l.spool, err = os.CreateTemp(l.maker.home.Dir, "heal-*"); err != nil {
			return fault.Local.Wrap(err)
		}
		_ = os.Remove(l.spool.Name()) // so that a kill leaves nothing, where the system allows this
		l.spooled = make([]bool, len(l.head.Pieces))
	}
	l.spooled[row] = true
	_, err = l.spool.WriteAt(sealed, int64(row)*int64(len(sealed)))
	return fault.Local.Wrap(err)
}

func (l *lot) close() {
	if l.spool != nil {
		_ = l.spool.Close() // it is only scratch
		_ = os.Remove(l.spool.Name())
	}
}

// prove returns the lots to upload. The caller closes them. It reads the whole stripe, unless an earlier round has
// proved those lots.
func (t task) prove(ctx context.Context, tracker *progress.Tracker) (lots []*lot, err error) {
	m := t.maker
	roots, err := t.signedRoots(ctx)
	if err != nil {
		return nil, err
	}
	var all []*lot
	for _, index := range t.lots {
		all = append(all, &lot{index: index, head: custody.Head{Roots: roots, Pieces: m.proven[index]}, maker: m})
	}
	defer func() {
		for _, l := range all {
			if !slices.Contains(lots, l) {
				l.close()
			}
		}
	}()
	made := all
	if slices.ContainsFunc(all, func(l *lot) bool { return l.head.Pieces == nil }) {
		if made, err = t.read(ctx, all, tracker); err != nil {
			return nil, err
		}
	}
	if len(made) < t.need {
		return nil, t.unlessSilent(fault.WithHint(fmt.Errorf("delivery %s has lost bytes that are not in these files, so %w", t.Terms.Delivery.Short(), ErrOutOfReach), m.advice))
	}
	slices.SortStableFunc(made, func(a, b *lot) int { return len(t.begun(b.index)) - len(t.begun(a.index)) }) // a rerun goes on with the same lots
	return made[:t.need], nil
}

// signedRoots returns the sender's statement on the stripe, without which no relay takes a lot. Anyone but the sender
// gets it from a holder of the stripe.
func (t task) signedRoots(ctx context.Context) (roots signed.Message, failure error) {
	m, first := t.maker, t.maker.geometry.Lot(t.stripe, 0)
	if t.senders {
		stated := statement.StripeRoots{Delivery: t.Terms.Delivery, Stripe: t.stripe, Roots: m.roots[first:][:m.geometry.Width()]}
		return signed.Sign(m.home.Key, m.home.Network.ID, stated), nil
	}
	for index := first; index < first+m.geometry.Width(); index++ {
		if t.held.Has(index) {
			head, err := t.head(ctx, index)
			if failure = err; err == nil {
				return head.Roots, nil
			}
		}
	}
	return roots, cmp.Or(failure, t.unlessSilent(fault.WithHint(
		fmt.Errorf("no relay has the sender's signature on a part of delivery %s any more, so %w", t.Terms.Delivery.Short(), ErrOutOfReach), "ask its sender to heal it")))
}

// read makes the stripe's rows, and returns the lots of which it could make every piece. It fails unless each lot that
// it has made, wanted or not, gives its root.
func (t task) read(ctx context.Context, wanted []*lot, tracker *progress.Tracker) ([]*lot, error) {
	m, g := t.maker, t.maker.geometry
	hashes := make([][]digest.Hash, g.Width())
	for column := range hashes {
		hashes[column] = make([]digest.Hash, g.RowsIn(t.stripe))
	}
	if m.seen[t.stripe] {
		tracker = progress.New(tracker.Warn)
	}
	m.seen[t.stripe] = true
	for row := 0; row < g.RowsIn(t.stripe) && len(wanted) >= t.need; row++ {
		var columns []int
		for _, l := range wanted {
			l.head.Pieces, columns = hashes[g.Column(l.index)], append(columns, g.Column(l.index))
		}
		hash := func(column int) { hashes[column][row] = merkle.Piece(m.row[column]) }
		origins, err := m.makeRow(ctx, t.stock, t.stripe, row, columns, hash)
		if err != nil {
			return nil, err
		}
		wanted = slices.DeleteFunc(slices.Clone(wanted), func(l *lot) bool { return origins[g.Column(l.index)] == nowhere })
		for _, l := range wanted {
			if column := g.Column(l.index); origins[column] == derived {
				hash(column)
				if err := l.keep(row, m.row[column]); err != nil {
					return nil, err
				}
			}
		}
		tracker.HasRead(0) // the disk's speed says nothing of the upload's time left
	}
	if err := t.checkRoots(ctx, hashes); err != nil || len(wanted) < t.need {
		return nil, err
	}
	for _, index := range t.missing(t.stripe) {
		spooled := slices.ContainsFunc(wanted, func(l *lot) bool { return l.index == index && l.spool != nil })
		if pieces := hashes[g.Column(index)]; isWhole(pieces) && !spooled {
			m.proven[index] = pieces
		}
	}
	return wanted, nil
}

func isWhole(hashes []digest.Hash) bool { return !slices.Contains(hashes, digest.Hash{}) }

// checkRoots returns [ErrDiffers] unless each whole column gives its lot's root. It names the files where a holder's
// hashes tell which they are.
func (t task) checkRoots(ctx context.Context, hashes [][]digest.Hash) error {
	m, differs := t.maker, false
	var problems tree.Problems
	for column, pieces := range hashes {
		index := m.geometry.Lot(t.stripe, column)
		if !isWhole(pieces) || merkle.Lot(t.Terms.Delivery, index, pieces) == m.roots[index] {
			continue
		}
		if differs = true; m.name == nil || column >= m.geometry.Data {
			continue
		}
		head, _ := t.head(ctx, index) // without it no file is named
		for row, hash := range head.Pieces {
			if hash != pieces[row] {
				m.name(m.geometry.Index(index, row), &problems)
			}
		}
	}
	if !differs {
		return nil
	}
	if named := problems.Err("the difference lies in or among"); named != nil {
		return fmt.Errorf("%w; %s", ErrDiffers, named.Error())
	}
	return fmt.Errorf("%w: their bytes differ", ErrDiffers)
}
