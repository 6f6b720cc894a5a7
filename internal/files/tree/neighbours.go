package tree

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"baton/internal/core/listing"
	"baton/internal/system/wait"
)

// partBytes is one request to most FUSE programs. A longer read becomes several requests in turn, with other reads' between them.
const partBytes = 128 << 10

// Neighbours keep the calls that several goroutines make on a package's files close together. A share
// needs many calls at once. On a spinning disk, calls from several parts of the package would cost a seek each.
type Neighbours struct {
	turn    wait.Mutex
	calls   chan struct{} // has a token for each that is under way
	callers atomic.Int32  // of [Neighbours.EachPart]
}

// NewNeighbours returns Neighbours that allow the given number of calls at once.
func NewNeighbours(calls int) *Neighbours { return &Neighbours{calls: make(chan struct{}, calls)} }

// EachSpan is [EachSpan], but works on many small files in parallel. It finishes starting one caller's files before
// it begins another caller's.
func (n *Neighbours) EachSpan(layout listing.Layout, p []byte, off int64, use func(i int, part []byte, fileOff int64) error) error {
	files := 0
	for range layout.Spans(listing.Range{Off: off, Length: int64(len(p))}) {
		files++
	}
	if files <= MaxFiles {
		return EachSpan(layout, p, off, use)
	}
	return n.inTurn(layout, p, off, len(p), use)
}

// EachPart is [Neighbours.EachSpan], and treats the parts of large files like small files while there are several callers.
// That takes more CPU, and makes many reads at once almost as good for a spinning disk as one.
func (n *Neighbours) EachPart(layout listing.Layout, p []byte, off int64, use func(i int, part []byte, fileOff int64) error) error {
	defer n.callers.Add(-1)
	if n.callers.Add(1) == 1 {
		return n.EachSpan(layout, p, off, use)
	}
	return n.inTurn(layout, p, off, partBytes, use)
}

// A filePart is the bytes of one file from an offset on.
type filePart struct {
	file  int
	bytes []byte
	off   int64
}

// inTurn starts a worker for each token that comes free, and the workers take the parts in order.
// A goroutine for each part would make small files that are in the cache wait for the one that starts them.
// Of several parts that fail, it reports the one that comes first in the package.
func (n *Neighbours) inTurn(layout listing.Layout, p []byte, off int64, mostBytes int, use func(i int, part []byte, fileOff int64) error) error {
	n.turn.Lock()
	var parts []filePart
	err := EachSpan(layout, p, off, func(i int, span []byte, fileOff int64) error {
		for part := range slices.Chunk(span, mostBytes) {
			parts = append(parts, filePart{i, part, fileOff})
			fileOff += int64(len(part))
		}
		return nil
	})
	errs := make([]error, len(parts))
	var workers sync.WaitGroup
	var taken atomic.Int64
	take := func() int { return int(taken.Add(1)) - 1 }
	for int(taken.Load()) < len(parts) {
		n.calls <- struct{}{}
		first := take()
		workers.Go(func() {
			defer func() { <-n.calls }()
			for at := first; at < len(parts); at = take() {
				errs[at] = use(parts[at].file, parts[at].bytes, parts[at].off)
			}
		})
	}
	n.turn.Unlock()
	workers.Wait()
	return cmp.Or(cmp.Or(errs...), err)
}
