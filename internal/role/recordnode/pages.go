package recordnode

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"

	bolt "go.etcd.io/bbolt"
)

// The layout of bbolt's pages, which are in the machine's byte order.
const (
	pageHeadBytes   = 16 // its number, kind, count of elements and count of overflow pages
	elementBytes    = 16
	bucketHeadBytes = 16                 // its root, and a counter
	freeListAt      = pageHeadBytes + 32 // in the two meta pages, which commits use in turn
	longCount       = 0xffff             // the free list's first element has its count
	branchPage      = 1
	leafPage        = 2
	freeListPage    = 16
	bucketElement   = 1
)

// A walk reads one state's pages from the file, with every bound checked. bbolt checks none: it follows
// a cycle for ever, and allocates or reads as much as a damaged length says.
type walk struct {
	file *os.File
	tx   *bolt.Tx
	size uint64
	seen []bool
}

// An extent says whether a walk reads a page below a bucket's root. Its keys start with a byte from low to high.
type extent func(low, high byte, leaf bool) bool

func everyPage(byte, byte, bool) bool        { return true }
func noPage(byte, byte, bool) bool           { return false }
func onlyBranches(_, _ byte, leaf bool) bool { return !leaf }

// checkPagesOf walks to the rows whose keys start with first.
func checkPagesOf(tx *bolt.Tx, first byte) error {
	return walkPages(tx, func(w *walk) error {
		return w.trees(func(low, high byte, _ bool) bool { return low <= first && first <= high })
	})
}

func walkPages(tx *bolt.Tx, steps func(*walk) error) error {
	file, err := os.Open(tx.DB().Path())
	if err != nil {
		return err
	}
	defer file.Close()
	size := uint64(tx.DB().Info().PageSize)
	return steps(&walk{file, tx, size, make([]bool, uint64(tx.Size())/size)})
}

func badPage(number uint64, why string) error {
	return fmt.Errorf("%w: page %d %s", errDamaged, number, why)
}

func (w *walk) mark(number uint64) error {
	if number >= uint64(len(w.seen)) || w.seen[number] {
		return badPage(number, "is beyond its end, or is reached twice")
	}
	w.seen[number] = true
	return nil
}

// read returns a page with its overflow pages.
func (w *walk) read(number uint64) ([]byte, error) {
	page := make([]byte, w.size)
	if err := w.mark(number); err != nil {
		return nil, err
	} else if _, err := w.file.ReadAt(page, int64(number*w.size)); err != nil {
		return nil, err
	}
	further := uint64(binary.NativeEndian.Uint32(page[12:]))
	if further > w.filled(page)/w.size {
		return nil, badPage(number, "goes on beyond its contents")
	}
	for i := range further {
		if w.mark(number+1+i) != nil {
			return nil, badPage(number, "goes on beyond its end, or into another")
		}
	}
	page = slices.Concat(page, make([]byte, further*w.size))
	_, err := w.file.ReadAt(page[w.size:], int64((number+1)*w.size))
	return page, err
}

// filled returns the most bytes that a page may have, judging by its start. A page with overflow pages holds only
// a few elements.
func (w *walk) filled(start []byte) uint64 {
	kind, count := headOf(start)
	if kind == freeListPage {
		return pageHeadBytes + 8*uint64(1+len(w.seen))
	} else if count == 0 || pageHeadBytes+count*elementBytes > w.size {
		return 0
	}
	last := pageHeadBytes + (count-1)*elementBytes
	if kind == branchPage {
		return last + field(start[last:], 0) + field(start[last:], 1)
	}
	return last + field(start[last:], 1) + field(start[last:], 2) + field(start[last:], 3)
}

// field returns a branch's element's place and key length, or a leaf's flags, place, key length and value length.
func field(element []byte, n int) uint64 { return uint64(binary.NativeEndian.Uint32(element[4*n:])) }

func headOf(page []byte) (kind uint16, count uint64) {
	return binary.NativeEndian.Uint16(page[8:]), uint64(binary.NativeEndian.Uint16(page[10:]))
}

// freeList marks the free pages, so that no tree may lead to one. No commit may have begun since the walk's state.
func (w *walk) freeList() error {
	var at [8]byte
	if _, err := w.file.ReadAt(at[:], int64(uint64(w.tx.ID()%2)*w.size+freeListAt)); err != nil {
		return err
	}
	number := binary.NativeEndian.Uint64(at[:])
	page, err := w.read(number)
	if err != nil {
		return err
	}
	kind, count := headOf(page)
	free := page[pageHeadBytes:]
	if count == longCount {
		count, free = binary.NativeEndian.Uint64(free), free[8:]
	}
	if kind != freeListPage || count > uint64(len(free)/8) {
		return badPage(number, "is no list of free pages")
	}
	for i := uint64(0); i < count && err == nil; i++ {
		err = w.mark(binary.NativeEndian.Uint64(free[8*i:]))
	}
	return err
}

// trees walks the tree of the buckets, and as much of each bucket's as reaches says.
func (w *walk) trees(reaches extent) error {
	_, err := w.tree(uint64(w.tx.Cursor().Bucket().Root()), 0, 0xff, everyPage, reaches)
	return err
}

// tree returns how many levels it has below a page. All of a tree's leaves are on one level.
func (w *walk) tree(number uint64, low, high byte, reaches, inBuckets extent) (levels int, err error) { //nolint:unparam // it uses its own result
	kind, below, err := w.open(number)
	if err != nil {
		return 0, err
	}
	for i, child := range below {
		from, to := low, high
		if kind == leafPage {
			_, err = w.tree(child.number, 0, 0xff, inBuckets, inBuckets)
		} else {
			if i > 0 {
				from = child.key[0]
			}
			if i+1 < len(below) {
				to = below[i+1].key[0]
			}
			if !reaches(from, to, levels == 1) {
				err = w.mark(child.number)
			} else if levels, err = w.tree(child.number, from, to, reaches, inBuckets); err == nil {
				levels++
			}
		}
		if err != nil {
			return 0, err
		}
	}
	return levels, nil
}

// toKeys walks from a page to the leaves of some sorted keys. It also reads the pages beside that way, into which a
// commit may merge them.
func (w *walk) toKeys(number uint64, keys []string) error {
	kind, below, err := w.open(number)
	if err != nil || kind == leafPage {
		return err
	}
	shares := make([][]string, len(below))
	for i := len(below) - 1; i > 0; i-- {
		at, _ := slices.BinarySearch(keys, string(below[i].key))
		keys, shares[i] = keys[:at], keys[at:]
	}
	shares[0] = keys
	for i, child := range below {
		near := shares[max(i-1, 0):min(i+2, len(shares))]
		if err == nil && slices.ContainsFunc(near, func(share []string) bool { return len(share) > 0 }) {
			err = w.toKeys(child.number, shares[i])
		}
	}
	return err
}

// open reads and checks a page of a tree.
func (w *walk) open(number uint64) (kind uint16, below []child, _ error) {
	page, err := w.read(number)
	if err != nil {
		return 0, nil, err
	}
	below, sound := pagesBelow(page)
	if !sound {
		return 0, nil, badPage(number, "is of no known kind, or has an element outside it")
	}
	kind, _ = headOf(page)
	return kind, below, nil
}

// A child is a page that another leads to. Under a branch, it has its lowest key.
type child struct {
	number uint64
	key    []byte
}

// pagesBelow returns a branch's children, or the roots of a leaf's buckets.
func pagesBelow(page []byte) (below []child, sound bool) {
	if len(page) < pageHeadBytes {
		return nil, false
	}
	kind, count := headOf(page)
	if kind != leafPage && (kind != branchPage || count == 0) || pageHeadBytes+count*elementBytes > uint64(len(page)) {
		return nil, false
	}
	for i := range count {
		element := page[pageHeadBytes+i*elementBytes:]
		field := func(n int) uint64 { return field(element, n) }
		switch room := uint64(len(element)); {
		case kind == branchPage && (field(1) == 0 || field(0)+field(1) > room), kind == leafPage && field(1)+field(2)+field(3) > room:
			return nil, false
		case kind == branchPage:
			below = append(below, child{binary.NativeEndian.Uint64(element[8:]), element[field(0):][:field(1)]})
		case field(0)&bucketElement == 0:
		case field(3) < bucketHeadBytes:
			return nil, false
		default:
			bucket := element[field(1)+field(2):][:field(3)]
			if root := binary.NativeEndian.Uint64(bucket); root != 0 {
				below = append(below, child{number: root})
			} else if more, sound := pagesBelow(bucket[bucketHeadBytes:]); !sound || len(more) > 0 { // a small bucket is a leaf in its element
				return nil, false
			}
		}
	}
	return below, true
}
