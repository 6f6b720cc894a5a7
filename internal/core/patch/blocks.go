package patch

import (
	"iter"
	"sort"

	"baton/internal/core/digest"
	"baton/internal/core/listing"
	"baton/internal/core/merkle"
)

// A damaged block is fetched whole, so blocks are as small as keeps their hashes to about blocksWanted.
const (
	leastBlockBytes, mostBlockBytes = 1 << 20, 8 << 20
	blocksWanted                    = 1 << 20
)

// Blocks are the units in which a version's files are checked. Each file is cut on its own.
type Blocks struct {
	files  listing.Layout
	firsts []int // each entry's first block, and then the count
	size   int64
	hashes []byte
}

// A Block is a range of the version's contents, within one file.
type Block struct {
	listing.Range
	Entry   int
	FileOff int64
}

func blockBytesFor(total int64) int64 {
	size := int64(leastBlockBytes)
	for size < mostBlockBytes && total/size > blocksWanted {
		size *= 2
	}
	return size
}

func newBlocks(l *listing.Listing, size int64, hashes []byte) Blocks {
	b := Blocks{files: l.Layout(), firsts: make([]int, len(l.Entries)+1), size: size, hashes: hashes}
	for i := range l.Entries {
		b.firsts[i+1] = b.firsts[i] + int((l.Entries[i].Size+size-1)/size)
	}
	return b
}

func (b Blocks) hashBytes() int { return b.Count() * digest.Size }

// Bytes returns the size of the version's contents.
func (b Blocks) Bytes() int64 { return b.files[len(b.files)-1] }

// Count returns the number of blocks.
func (b Blocks) Count() int { return b.firsts[len(b.files)] }

// Of returns the first block of an entry, and the one after its last.
func (b Blocks) Of(entry int) (from, to int) { return b.firsts[entry], b.firsts[entry+1] }

// Block returns the nth.
func (b Blocks) Block(n int) Block {
	entry := sort.SearchInts(b.firsts, n+1) - 1
	block := Block{Entry: entry, FileOff: int64(n-b.firsts[entry]) * b.size}
	if block.Off = block.FileOff; entry > 0 {
		block.Off += b.files[entry-1]
	}
	block.Length = min(b.size, b.files[entry]-block.Off)
	return block
}

// In cuts r at the ends of blocks, and yields each part with its block's number.
func (b Blocks) In(r listing.Range) iter.Seq2[int, listing.Range] {
	return func(yield func(int, listing.Range) bool) {
		for span := range b.files.Spans(r) {
			for from := span.From; from < span.To; {
				fileOff := span.FileOff + from - span.From
				length := min(span.To-from, b.size-fileOff%b.size)
				if !yield(b.firsts[span.Entry]+int(fileOff/b.size), listing.Range{Off: r.Off + from, Length: length}) {
					return
				}
				from += length
			}
		}
	}
}

// Holds reports whether data is the nth block.
func (b Blocks) Holds(n int, data []byte) bool {
	return merkle.Piece(data) == digest.Hash(b.hashes[n*digest.Size:])
}

func (b Blocks) set(n int, data []byte) {
	hash := merkle.Piece(data)
	copy(b.hashes[n*digest.Size:], hash[:])
}
