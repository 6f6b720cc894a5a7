package tree

import (
	"cmp"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/listing"
)

// ReadSpans is [EachSpan] for reads. It reads many small files side by side, and begins on another caller's only after its own.
// A share needs many reads at once. On a spinning disk, reads from several parts of the package would cost a seek for each file.
func (t *Tree) ReadSpans(layout listing.Layout, p []byte, off int64, read func(i int, part []byte, fileOff int64) error) error {
	files := 0
	for range layout.Spans(listing.Range{Off: off, Length: int64(len(p))}) {
		files++
	}
	if files <= MaxFiles {
		return EachSpan(layout, p, off, read)
	}
	var reads errgroup.Group
	t.smallTurn.Lock()
	err := EachSpan(layout, p, off, func(i int, part []byte, fileOff int64) error {
		t.smallReads <- struct{}{}
		reads.Go(func() error {
			defer func() { <-t.smallReads }()
			return read(i, part, fileOff)
		})
		return nil
	})
	t.smallTurn.Unlock()
	return cmp.Or(reads.Wait(), err)
}
