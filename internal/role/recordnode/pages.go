package recordnode

import (
	"encoding/binary"
	"fmt"
	"io"

	bolt "go.etcd.io/bbolt"
)

// The layout of bbolt's pages, which are in the machine's byte order.
const (
	pageHeadBytes = 16 // its number, kind, count of elements and count of further pages
	elementBytes  = 16
	branchPage    = 1
	leafPage      = 2
	bucketElement = 1
)

// checkPages walks tx's trees in file with every bound checked. bbolt checks none: it follows
// a cycle for ever, and allocates or reads as much as a damaged length says.
func checkPages(file io.ReaderAt, tx *bolt.Tx) error {
	size := uint64(tx.DB().Info().PageSize)
	seen := make([]bool, uint64(tx.Size())/size)
	for todo := []uint64{uint64(tx.Cursor().Bucket().Root())}; len(todo) > 0; {
		number := todo[len(todo)-1]
		if number >= uint64(len(seen)) || seen[number] {
			return fmt.Errorf("%w: page %d is beyond its end, or is reached twice", errDamaged, number)
		}
		seen[number] = true
		head := make([]byte, pageHeadBytes)
		if _, err := file.ReadAt(head, int64(number*size)); err != nil {
			return err
		}
		pages := 1 + uint64(binary.NativeEndian.Uint32(head[12:]))
		if number+pages > uint64(len(seen)) {
			return fmt.Errorf("%w: page %d goes on beyond its end", errDamaged, number)
		}
		page := make([]byte, pages*size)
		if _, err := file.ReadAt(page, int64(number*size)); err != nil {
			return err
		}
		below, sound := pagesBelow(page)
		if !sound {
			return fmt.Errorf("%w: page %d is of no known kind, or has an element outside it", errDamaged, number)
		}
		todo = append(todo[:len(todo)-1], below...)
	}
	return nil
}

// pagesBelow returns a branch's children, or the roots of a leaf's buckets.
func pagesBelow(page []byte) (below []uint64, sound bool) {
	kind, count := binary.NativeEndian.Uint16(page[8:]), int(binary.NativeEndian.Uint16(page[10:]))
	if kind != branchPage && kind != leafPage || pageHeadBytes+count*elementBytes > len(page) {
		return nil, false
	}
	for i := range count {
		element := page[pageHeadBytes+i*elementBytes:]
		field := func(n int) uint64 { return uint64(binary.NativeEndian.Uint32(element[4*n:])) }
		switch room := uint64(len(element)); {
		case kind == branchPage && field(0)+field(1) > room, kind == leafPage && field(1)+field(2)+field(3) > room:
			return nil, false
		case kind == branchPage:
			below = append(below, binary.NativeEndian.Uint64(element[8:]))
		case field(0)&bucketElement == 0:
		case field(3) < 8:
			return nil, false
		default:
			if root := binary.NativeEndian.Uint64(element[field(1)+field(2):]); root != 0 { // a small bucket lies in its element
				below = append(below, root)
			}
		}
	}
	return below, true
}
