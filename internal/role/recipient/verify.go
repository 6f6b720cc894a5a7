package recipient

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/digest"
	"baton/internal/core/merkle"
)

// A verifier checks files on disk against the root, by encrypting them again. A lot that is all on disk needs only
// its root. Any other lot needs its piece hashes from a holder.
type verifier struct {
	*transfer
	marks     marks
	has       func(index int) bool              // the pieces of the contents to check
	read      func(index int, hash digest.Hash) // is told of each as it is read back
	passed    func(index int)                   // is told of each that has passed
	repairing bool                              // a piece that the disk has lost is wrong, and no error
	ledger    *ledger                           // has the witnesses, if some of the pieces are not whole

	mu sync.Mutex
	findings
}

// findings are the pieces that did not pass, in rising order.
type findings struct {
	wrong    []int   // they differ
	mixed    [][]int // at least one of each group differs
	unproven []int   // no holder gave the hashes to judge them by
	blind    bool    // some that are wrong were judged with no holder
}

func (f findings) differ() bool { return len(f.wrong)+len(f.mixed) > 0 }

func (f findings) failed() []int {
	return slices.Concat(f.wrong, f.unproven, slices.Concat(f.mixed...))
}

// A resealed is what is kept of a piece that was encrypted again.
type resealed struct {
	hash digest.Hash
	mark [markBytes]byte
	made bool
}

func (v *verifier) run(ctx context.Context) (findings, error) {
	for stripe := range v.geometry.Stripes() {
		if err := v.checkStripe(ctx, stripe); err != nil {
			return findings{}, err
		}
	}
	slices.Sort(v.wrong)
	slices.Sort(v.unproven)
	return v.findings, nil
}

func (v *verifier) wants(index int) bool { return !v.pkg.implied(index) && v.has(index) }

func (v *verifier) checkStripe(ctx context.Context, stripe int) error {
	g := v.geometry
	from, to := g.FirstRow(stripe)*g.Data, g.FirstRow(stripe+1)*g.Data
	if count, _ := v.pkg.bytes(filter(between(from, to), v.wants)); count == 0 {
		return nil
	}
	pieces, err := v.reseal(ctx, from, to)
	if err != nil {
		return err
	}
	lots, ctx := errgroup.WithContext(ctx)
	for column := range g.Data {
		lots.Go(func() error {
			var rows []resealed
			for at := column; at < len(pieces); at += g.Data {
				rows = append(rows, pieces[at])
			}
			return v.checkLot(ctx, g.Lot(stripe, column), rows)
		})
	}
	return lots.Wait()
}

// reseal reads in order, which a spinning disk needs, and hashes side by side.
func (v *verifier) reseal(ctx context.Context, from, to int) ([]resealed, error) {
	if _, err := v.pkg.key(ctx, v.geometry.Span(from)); err != nil { // fetch the key first, so that no read waits for it
		return nil, err
	}
	pieces := make([]resealed, to-from)
	chosen := slices.Collect(filter(between(from, to), func(index int) bool { return v.pkg.implied(index) || v.has(index) }))
	return pieces, v.pkg.sums.each(ctx, chosen, func(index int, sealed []byte, hasRead func()) error {
		switch piece, err := v.resealOne(ctx, index, sealed, hasRead); {
		case err == nil:
			pieces[index-from] = piece
		case v.repairing && isMissing(err):
			pieces[index-from].made = true
		default:
			return err
		}
		if v.wants(index) {
			v.activity.Add(1)
			v.read(index, pieces[index-from].hash)
		}
		return nil
	})
}

// resealOne takes the hash of a piece that is only partly on disk from its witness, if that fits the bytes.
func (v *verifier) resealOne(ctx context.Context, index int, sealed []byte, hasRead func()) (resealed, error) {
	if v.pkg.implied(index) || v.pkg.whole(index) {
		err := v.pkg.seal(ctx, index, sealed, func(plain []byte) {
			hasRead()
			v.pkg.sums.pass(index, plain, v.pkg.sums.note(index, plain), v.pkg.files)
		})
		return resealed{merkle.Piece(sealed), [markBytes]byte(sealed), true}, err
	}
	plain, _, _, err := v.pkg.sums.read(v.pkg.files, index, sealed, hasRead)
	v.pkg.sums.pass(index, plain, v.pkg.sums.note(index, plain), v.pkg.files)
	if kept := v.ledger.witness(index); kept == v.pkg.sums.witness(index, kept.piece, plain) {
		return resealed{kept.piece, v.marks.get(index), true}, err
	}
	return resealed{made: true}, err
}

func (v *verifier) checkLot(ctx context.Context, lot int, rows []resealed) error {
	hashes, whole := make([]digest.Hash, len(rows)), true
	var asked []int // rows
	for row, piece := range rows {
		hashes[row], whole = piece.hash, whole && piece.made
		if v.wants(v.geometry.Index(lot, row)) {
			asked = append(asked, row)
		}
	}
	if len(asked) > 0 && (!whole || !v.isRoot(lot, hashes)) {
		var err error
		if hashes, err = v.pieceHashes(ctx, lot); err != nil {
			return err
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if hashes == nil {
		v.judgeBlind(lot, asked, rows, whole)
		return nil
	}
	for _, row := range asked {
		if index := v.geometry.Index(lot, row); rows[row].hash == hashes[row] {
			if v.passed(index); !v.marks.match(index, rows[row].mark) {
				v.marks.set(index, rows[row].mark[:])
			}
		} else {
			v.wrong = append(v.wrong, index)
		}
	}
	return nil
}

// judgeBlind classifies the pieces of a lot whose piece hashes can't be had. If the lot is whole, it has failed to
// match its root, and the marks may tell where.
func (v *verifier) judgeBlind(lot int, asked []int, rows []resealed, whole bool) {
	var rest, changed []int
	for _, row := range asked {
		index := v.geometry.Index(lot, row)
		if whole && v.marks.has(index) && !v.marks.match(index, rows[row].mark) {
			changed = append(changed, index)
		} else {
			rest = append(rest, index)
		}
	}
	if whole && len(changed) == 0 && len(rest) > 0 {
		v.mixed = append(v.mixed, rest)
		return
	}
	v.blind = v.blind || len(changed) > 0
	v.wrong, v.unproven = append(v.wrong, changed...), append(v.unproven, rest...)
}
