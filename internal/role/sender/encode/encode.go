// Package encode turns a source's bytes into a delivery's pieces, and proves that all of them come from one state of
// that source. It knows no network, and no earlier delivery.
//
// An [Encoder] encrypts and signs the rows, and a [Journal] keeps their hashes for later runs. A [ReadBack] reads
// again what may have changed unseen. hashlist.go gathers a hash list from the same reads.
package encode

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/crypt"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/listing"
	"baton/internal/core/merkle"
	"baton/internal/core/parity"
	"baton/internal/core/patch"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/files/endpoint"
	"baton/internal/files/mhl"
	"baton/internal/files/tree"
	"baton/internal/system/buffer"
)

// ErrChanged means that the source no longer gives the bytes that were sent.
var ErrChanged = fault.WithHint(
	fault.Local.Errorf("the source changed while it was being sent"),
	"when nothing writes to it any more, run the same command again")

// An Encoder turns rows of the source into signed pieces: it reads and encrypts (seals) each data piece, computes
// the row's parity, and hashes and signs every piece. The same row always gives the same pieces, or ErrChanged. An
// encoder is safe for concurrent use.
type Encoder struct {
	ID       delivery.ID
	Geometry geometry.Geometry
	Key      crypt.Key
	Listing  []byte
	Contents endpoint.Reader
	Sender   *identity.Key
	Network  identity.ID
	Journal  *Journal
	Code     *parity.Code
	Reader   tree.Reader
	Hasher   *mhl.Hasher // nil unless a hash list is wanted

	makeCompared sync.Once
	compared     *buffer.Pool // for the pieces that are read back
}

// A piece holds one piece's buffer and results while its row is encoded.
type piece struct {
	lot, row  int
	sealed    []byte
	print     patch.Print
	hash      digest.Hash
	signature identity.Signature
}

// Encode writes the encrypted pieces of one row into the buffers of into, by column, and returns their hashes and
// signatures. It skips columns whose buffer is nil. If any parity column has a buffer, every column must have one.
func (e *Encoder) Encode(ctx context.Context, stripe, row int, into [][]byte) ([]digest.Hash, []identity.Signature, error) {
	packageRow := e.Geometry.FirstRow(stripe) + row
	noted, err := e.Journal.Row(e.Geometry, packageRow)
	if err != nil {
		return nil, nil, err
	}
	whole := !slices.ContainsFunc(into, func(sealed []byte) bool { return sealed == nil })
	if noted == nil && !whole {
		return nil, nil, e.Journal.ErrLost()
	}
	pieces := make([]piece, len(into))
	for column, sealed := range into {
		pieces[column] = piece{lot: e.Geometry.Lot(stripe, column), row: row, sealed: sealed}
	}
	if whole {
		err = e.encodeWhole(ctx, packageRow, noted, pieces)
	} else {
		err = e.encodeSome(ctx, packageRow, noted, pieces)
	}
	hashes, signatures := make([]digest.Hash, len(pieces)), make([]identity.Signature, len(pieces))
	for column, p := range pieces {
		hashes[column], signatures[column] = p.hash, p.signature
	}
	return hashes, signatures, err
}

func (e *Encoder) encodeWhole(ctx context.Context, row int, noted []digest.Hash, pieces []piece) error {
	return e.listed(row, func(pass passer) error {
		err := e.Reader.Row(e.Geometry.Data, func(column int, hasRead func()) error { return e.seal(ctx, &pieces[column], pass(column, hasRead)) })
		if err != nil {
			return err
		} else if err := e.addParity(pieces); err != nil {
			return err
		}
		err = InParallel(e.Geometry.Parity, func(i int) error {
			e.sign(&pieces[e.Geometry.Data+i])
			return nil
		})
		return cmp.Or(err, e.note(row, noted, pieces))
	})
}

// encodeSome fills only the pieces that have a buffer. They lie apart on the disk, so their reads are kept out of
// e.reader's measure of the source's speed.
func (e *Encoder) encodeSome(ctx context.Context, row int, noted []digest.Hash, pieces []piece) error {
	wanted := slices.DeleteFunc(slices.Clone(pieces), func(p piece) bool { return p.sealed == nil })
	err := tree.Each(ctx, len(wanted), func(i int) error {
		return e.seal(ctx, &pieces[e.Geometry.Column(wanted[i].lot)], func([]byte, int64) {})
	})
	if err != nil {
		return err
	}
	return e.note(row, noted, pieces)
}

func (e *Encoder) seal(ctx context.Context, p *piece, hasRead afterRead) error {
	one, err := e.SealInto(ctx, p.sealed, e.Geometry.Index(p.lot, p.row), hasRead)
	if err != nil {
		return err
	}
	p.print = one
	e.sign(p)
	return nil
}

// An afterRead is called once for a piece, with its part of the contents. The part is empty if the read has failed.
type afterRead func(part []byte, off int64)

// SealInto reads the piece at index into sealed and encrypts it in place. It returns the piece's fingerprint, by
// which a later version finds unchanged data.
func (e *Encoder) SealInto(ctx context.Context, sealed []byte, index int, hasRead afterRead) (patch.Print, error) {
	span, key, plain := e.Geometry.Span(index), e.Key, crypt.Plain(sealed)
	var part []byte
	err := context.Cause(ctx)
	if span.Listing {
		copy(plain, e.Listing[span.Offset:])
		key = key.Listing()
	} else if span.Length > 0 && err == nil {
		if err = e.Contents.ReadAt(plain[:span.Length], span.Offset); err == nil {
			part = plain[:span.Length]
		}
	}
	if hasRead(part, span.Offset); err != nil {
		return patch.Print{}, err
	}
	clear(plain[span.Length:])
	one := patch.PrintOf(plain[:span.Length])
	key.Seal(sealed, plain, index)
	copy(one.Nonce[:], sealed)
	return one, nil
}

// reread returns the hashes and the fingerprints of a row's data pieces. Parity follows from the data, so reread
// computes none, and needs no memory for a whole row.
func (e *Encoder) reread(ctx context.Context, row int, pass passer) ([]digest.Hash, patch.Index, error) {
	e.makeCompared.Do(func() { e.compared = buffer.NewPool(tree.MaxFiles * buffer.RoundUp(e.Geometry.SealedBytes())) }) // large enough that no read waits for a buffer
	hashes, prints := make([]digest.Hash, e.Geometry.Data), patch.NewIndex(e.Geometry.Data)
	err := e.Reader.Row(e.Geometry.Data, func(column int, hasRead func()) error {
		after := pass(column, hasRead)
		sealed, err := e.compared.Get(ctx, e.Geometry.SealedBytes())
		if err != nil {
			after(nil, 0)
			return err
		}
		defer e.compared.Put(sealed)
		one, err := e.SealInto(ctx, sealed, row*e.Geometry.Data+column, after)
		if err == nil {
			prints.Set(column, one)
			hashes[column] = merkle.Piece(sealed)
		}
		return err
	})
	return hashes, prints, err
}

// Peek implements [SourceRows].
func (e *Encoder) Peek(ctx context.Context, row int) (digest.Hash, error) {
	hashes, _, err := e.reread(ctx, row, passNothing)
	return RowSum(hashes), err
}

// Compare returns ErrChanged unless a row of the package gives the hashes that the journal has.
func (e *Encoder) Compare(ctx context.Context, row int) error {
	noted, err := e.Journal.Row(e.Geometry, row)
	if err != nil || noted == nil {
		return cmp.Or(err, e.Journal.ErrLost())
	}
	return e.listed(row, func(pass passer) error {
		hashes, prints, err := e.reread(ctx, row, pass)
		if err != nil {
			return err
		} else if !slices.Equal(hashes, noted[:e.Geometry.Data]) {
			return ErrChanged
		}
		return e.Journal.putPrints(e.Geometry, row, noted, prints)
	})
}

// CompareRows compares some rows of a stripe. advance gets the bytes of each.
func (e *Encoder) CompareRows(ctx context.Context, stripe int, rows delivery.RowSet, advance func(bytes int64)) error {
	for row := range rows.All() {
		if err := e.Compare(ctx, e.Geometry.FirstRow(stripe)+row); err != nil {
			return err
		}
		advance(e.RowBytes())
	}
	return nil
}

// ContentsOf returns the part of the contents that a row of the package holds.
func (e *Encoder) ContentsOf(row int) listing.Range {
	start := func(row int) int64 {
		return min(int64(max(row*e.Geometry.Data-e.Geometry.ListingPieces(), 0))*int64(e.Geometry.PieceBytes), e.Geometry.ContentBytes)
	}
	return listing.Range{Off: start(row), Length: start(row+1) - start(row)}
}

// RowBytes returns a row's share of the contents.
func (e *Encoder) RowBytes() int64 { return e.Geometry.ContentBytes / int64(e.Geometry.Rows()) }

func (e *Encoder) sign(p *piece) {
	p.hash = merkle.Piece(p.sealed)
	p.signature = signed.Sign(e.Sender, e.Network, statement.Piece{Delivery: e.ID, Lot: p.lot, Row: p.row, Hash: p.hash}).Signature
}

// addParity computes a row's parity pieces. It splits the pieces into byte ranges and encodes the ranges in
// parallel, so that several cores can work on one row.
func (e *Encoder) addParity(pieces []piece) error {
	const rangeBytes = 64 << 10
	size := e.Geometry.SealedBytes()
	return InParallel((size+rangeBytes-1)/rangeBytes, func(i int) error {
		ranges := make([][]byte, len(pieces))
		for column, p := range pieces {
			ranges[column] = p.sealed[i*rangeBytes : min((i+1)*rangeBytes, size)]
		}
		return e.Code.Encode(ranges)
	})
}

// note writes a new row's hashes to the journal before any of the row is sent. For a row that is read again, it
// returns ErrChanged unless the hashes equal those in noted.
func (e *Encoder) note(packageRow int, noted []digest.Hash, pieces []piece) error {
	hashes, prints := make([]digest.Hash, len(pieces)), patch.NewIndex(len(pieces))
	for column, p := range pieces {
		if noted != nil && p.sealed != nil && p.hash != noted[column] {
			return ErrChanged
		}
		hashes[column] = p.hash
		prints.Set(column, p.print)
	}
	if noted != nil {
		return nil
	}
	if err := e.Journal.putPrints(e.Geometry, packageRow, hashes, prints[:e.Geometry.Data*patch.PrintBytes]); err != nil {
		return err
	}
	return e.Journal.putRow(packageRow, hashes)
}

// notedRows returns the rows of stripe whose hashes the journal has, and those
// hashes by column.
func (e *Encoder) notedRows(stripe int) (rows delivery.RowSet, columns [][]digest.Hash, err error) {
	columns = make([][]digest.Hash, e.Geometry.Width())
	for row := range e.Geometry.RowsIn(stripe) {
		hashes, err := e.Journal.Row(e.Geometry, e.Geometry.FirstRow(stripe)+row)
		if err != nil {
			return rows, nil, err
		}
		for column, hash := range hashes {
			rows.Add(row)
			columns[column] = append(columns[column], hash)
		}
	}
	return rows, columns, nil
}

// EncodedRows returns the rows whose hashes the journal has, by stripe.
func (e *Encoder) EncodedRows() (encoded []delivery.RowSet, err error) {
	encoded = make([]delivery.RowSet, e.Geometry.Stripes())
	for stripe := 0; stripe < len(encoded) && err == nil; stripe++ {
		encoded[stripe], _, err = e.notedRows(stripe)
	}
	return encoded, err
}

// Roots returns the lot roots of a stripe whose rows were all encoded. It syncs
// their hashes first, so that no later run can sign other roots.
func (e *Encoder) Roots(stripe int) (statement.StripeRoots, error) {
	roots := statement.StripeRoots{Delivery: e.ID, Stripe: stripe}
	rows, columns, err := e.notedRows(stripe)
	if err == nil && rows.Len() < e.Geometry.RowsIn(stripe) {
		err = e.Journal.ErrLost()
	}
	if err != nil {
		return roots, err
	}
	for column, hashes := range columns {
		roots.Roots = append(roots.Roots, merkle.Lot(e.ID, e.Geometry.Lot(stripe, column), hashes))
	}
	return roots, e.Journal.sync()
}

// InParallel calls do for each i from 0 to n-1, on up to 16 goroutines, since more do not pay off.
func InParallel(n int, do func(i int) error) error {
	var group errgroup.Group
	var next atomic.Int64
	for range min(max(runtime.GOMAXPROCS(0), 4), 16, n) {
		group.Go(func() error {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				if err := do(i); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// Index returns the fingerprints of all data pieces.
func (e *Encoder) Index() (patch.Index, error) {
	all := patch.NewIndex(e.Geometry.Rows() * e.Geometry.Data)[:0]
	for row := range e.Geometry.Rows() {
		prints, err := e.Journal.Prints(e.Geometry, row)
		if prints == nil {
			return nil, cmp.Or(err, e.Journal.ErrLost())
		}
		all = append(all, prints...)
	}
	return all, nil
}
