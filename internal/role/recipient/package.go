package recipient

import (
	"context"
	"iter"

	"baton/internal/core/crypt"
	"baton/internal/core/geometry"
	"baton/internal/core/listing"
	"baton/internal/core/patch"
	"baton/internal/files/endpoint"
	"baton/internal/home/memo"
)

// contents are a package's bytes.
type contents = endpoint.Reader

// A knownPackage is a package, as far as it is known. It turns pieces into plaintext and, since encryption is
// repeatable, plaintext back into the sender's pieces.
type knownPackage struct {
	geometry   geometry.Geometry
	encoded    []byte // the listing
	listing    *listing.Listing
	only       listing.Selection
	listingKey *future[crypt.Key]
	packageKey crypt.Key      // once it is collected
	borrowed   *patch.KeyRing // in place of those keys, for the delivery that a patch borrows from
	files      contents
	sums       *Sums // of files; nil if nothing reads them again
	memo       *memo.Memo
	kept       bool // the memo has the listing
}

// wanted yields the pieces that hold bytes of the wanted files.
func (p *knownPackage) wanted() iter.Seq[int] {
	return filter(between(p.geometry.ListingPieces(), p.geometry.Pieces()), func(index int) bool {
		span := p.geometry.Span(index)
		return p.only.Wants(span.Offset, int64(span.Length))
	})
}

// whole reports whether all of a piece goes to disk, so that it can be read back.
func (p *knownPackage) whole(index int) bool {
	span := p.geometry.Span(index)
	return p.only.Covers(span.Offset, int64(span.Length))
}

// implied reports whether a piece needs no file: it is part of the listing, or only padding.
func (p *knownPackage) implied(index int) bool {
	span := p.geometry.Span(index)
	return span.Listing || span.Length == 0
}

func (p *knownPackage) key(ctx context.Context, span geometry.Span) (crypt.Key, error) {
	if span.Listing {
		return p.listingKey.wait(ctx)
	}
	return p.packageKey, nil
}

func (p *knownPackage) pieceKey(ctx context.Context, index int) (crypt.PieceKey, error) {
	if p.borrowed == nil {
		key, err := p.key(ctx, p.geometry.Span(index))
		return key.Piece(index), err
	} else if key, has := p.borrowed.Key(index); has {
		return key, nil
	}
	return crypt.PieceKey{}, errNotAtHand
}

// pad returns the whole piece that begins with lead, if the rest of its plaintext is zeros.
func (p *knownPackage) pad(ctx context.Context, index int, lead []byte) ([]byte, error) {
	span, sealed := p.geometry.Span(index), make([]byte, p.geometry.SealedBytes())
	key, err := p.pieceKey(ctx, index)
	if err == nil {
		copy(sealed, lead)
		key.Pad(sealed, span.Length)
	}
	return sealed, err
}

// open decrypts a piece in place, and returns its bytes and their place.
func (p *knownPackage) open(ctx context.Context, index int, sealed []byte) (plain []byte, off int64, err error) {
	span, plain := p.geometry.Span(index), crypt.Plain(sealed)
	key, err := p.pieceKey(ctx, index)
	if err != nil {
		return nil, 0, err
	}
	return plain[:span.Length], span.Offset, key.Open(plain, sealed, index)
}

// seal recreates the encrypted data piece at index from the listing or the files. It calls saw, unless that is
// nil, with the plaintext that it has read.
func (p *knownPackage) seal(ctx context.Context, index int, sealed []byte, saw func(plain []byte)) error {
	if p.borrowed != nil {
		return errNotAtHand
	}
	span, plain := p.geometry.Span(index), crypt.Plain(sealed)
	clear(plain[span.Length:])
	key, err := p.key(ctx, span)
	switch {
	case span.Listing:
		copy(plain, p.encoded[span.Offset:])
	case span.Length > 0:
		if err = p.files.ReadAt(plain[:span.Length], span.Offset); err == nil && saw != nil {
			saw(plain[:span.Length])
		}
	}
	if err == nil {
		key.Seal(sealed, plain, index)
	}
	return err
}

func (p *knownPackage) ranges(pieces []int) []listing.Range { return rangesOf(p.geometry, pieces) }

// rangesOf returns where pieces lie in the contents.
func rangesOf(g geometry.Geometry, pieces []int) []listing.Range {
	var ranges []listing.Range
	for _, index := range pieces {
		ranges = append(ranges, rangeOf(g, index))
	}
	return ranges
}

func rangeOf(g geometry.Geometry, index int) listing.Range {
	span := g.Span(index)
	return listing.Range{Off: span.Offset, Length: int64(span.Length)}
}

// bytes returns how much of the contents pieces hold.
func (p *knownPackage) bytes(pieces iter.Seq[int]) (count int, bytes int64) {
	for index := range pieces {
		count, bytes = count+1, bytes+int64(p.geometry.Span(index).Length)
	}
	return count, bytes
}

func filter(all iter.Seq[int], keep func(int) bool) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range all {
			if keep(i) && !yield(i) {
				return
			}
		}
	}
}

// between yields the numbers in [from, to).
func between(from, to int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := from; i < to && yield(i); i++ {
		}
	}
}
