package patch

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/bits"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/listing"
	"baton/internal/core/merkle"
)

const (
	// A change costs up to a cell at each of its ends, so a package has this many, unless they are whole pieces.
	cellsWanted    = 8192
	leastCellBytes = 4 << 10
	anchorBytes    = 16
)

// A Cell is a run of a delivery's contents within one piece and one file. A sender keeps
// these of all that it sends, since it may no longer have the files when it sends their next version.
type Cell struct {
	_      struct{} `cbor:",toarray"`
	Length int32
	Anchor uint32 // a hash of its first bytes, which is cheap enough to try at every offset
	Tag    [16]byte
}

// A Tagger makes the cells of one sender. Tags are GMACs, which take a fifth of a hash's
// time. They never leave the home, so nobody can make two cells that share one.
type Tagger struct {
	gmac cipher.AEAD
	a, b uint64
}

// NewTagger returns the sender's.
func NewTagger(sender *identity.Key) *Tagger {
	key, salt := sender.Derive("cell tags"), sender.Derive("cell anchors")
	block, _ := aes.NewCipher(key[:]) // the key has a valid length
	gmac, _ := cipher.NewGCM(block)   // and AES has GCM's block size
	return &Tagger{gmac, binary.LittleEndian.Uint64(salt[:]), binary.LittleEndian.Uint64(salt[8:])}
}

var noNonce = make([]byte, geometry.NonceBytes)

func (t *Tagger) tag(data []byte) (tag [16]byte) {
	t.gmac.Seal(tag[:0], noNonce, nil, data) //nolint:gosec // it encrypts nothing, and its tags are as secret as its key
	return tag
}

func (t *Tagger) anchor(data []byte) uint32 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(data)^t.a, binary.LittleEndian.Uint64(data[8:])^t.b)
	return uint32((high ^ low) >> 16)
}

// Cells cuts the plain bytes of the piece at index. layout has the ends of the delivery's files.
func (t *Tagger) Cells(g geometry.Geometry, layout listing.Layout, index int, plain []byte) (cells []Cell) {
	piece := g.Span(index)
	if piece.Listing {
		return nil
	}
	parts := max(1, int64(g.PieceBytes)/max(g.ContentBytes/cellsWanted, leastCellBytes))
	size := (int64(g.PieceBytes) + parts - 1) / parts
	for span := range layout.Spans(listing.Range{Off: piece.Offset, Length: int64(piece.Length)}) {
		for from := span.From; from < span.To; from += size {
			data := plain[from:min(from+size, span.To)]
			cell := Cell{Length: int32(len(data)), Tag: t.tag(data)}
			if len(data) >= anchorBytes {
				cell.Anchor = t.anchor(data)
			}
			cells = append(cells, cell)
		}
	}
	return cells
}

// A Row is the index of one row of a delivery, by column.
type Row struct {
	_      struct{} `cbor:",toarray"`
	Number int
	Hashes []digest.Hash // of the sealed data pieces, which tie the cells to the delivery's root
	Cells  [][]Cell
}

// Append adds r to an index.
func (r Row) Append(index []byte) []byte {
	body := codec.Encode(r)
	sum := digest.Sum("index row", body)
	return append(append(binary.BigEndian.AppendUint32(index, uint32(len(body))), sum[:]...), body...)
}

// rowsIn returns an index's encoded rows up to any damage. Of two for one number the later counts.
func rowsIn(index []byte, g geometry.Geometry) [][]byte {
	const head = 4 + digest.Size
	rows := make([][]byte, g.Rows())
	for len(index) >= head && int64(binary.BigEndian.Uint32(index)) <= int64(len(index)-head) {
		body := index[head:][:binary.BigEndian.Uint32(index)]
		row, err := codec.Decode[Row](body)
		if err != nil || digest.Sum("index row", body) != digest.Hash(index[4:]) ||
			row.Number < 0 || row.Number >= len(rows) || len(row.Hashes) != g.Data || len(row.Cells) != g.Data {
			break
		}
		rows[row.Number], index = body, index[head+len(body):]
	}
	return rows
}

// appendCells adds those of the lender's sound lots for which the index gives the roots that are on record. So
// no cell counts that was made of other bytes than the relays hold, as when a source changed between two runs.
func (l Lender) appendCells(cells []placed, number int) []placed {
	g := l.Geometry
	encoded := rowsIn(l.Index, g)
	cells = slices.Grow(cells, g.Pieces()) // growing by steps would double the memory of a large one
	for stripe := range g.Stripes() {
		var rows []Row
		for _, body := range encoded[g.FirstRow(stripe):g.FirstRow(stripe+1)] {
			if row, err := codec.Decode[Row](body); err == nil {
				rows = append(rows, row)
			}
		}
		usable := make([]bool, g.Data)
		for column := range usable {
			var hashes []digest.Hash
			for _, row := range rows {
				hashes = append(hashes, row.Hashes[column])
			}
			lot := g.Lot(stripe, column)
			usable[column] = l.Sound.Has(lot) && merkle.Lot(l.ID, lot, hashes) == l.LotRoots[lot]
		}
		for _, row := range rows {
			for column, inPiece := range row.Cells {
				if !usable[column] {
					continue
				}
				off := g.Span(row.Number*g.Data + column).Offset
				for _, cell := range inPiece {
					cells, off = append(cells, placed{cell, int32(number), off}), off+int64(cell.Length)
				}
			}
		}
	}
	return cells
}
