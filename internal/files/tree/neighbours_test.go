package tree_test

import (
	"bytes"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/core/listing"
	"baton/internal/files/tree"
)

func TestManyCallersAreAtTwoPiecesAtMost(t *testing.T) {
	const pieces, pieceBytes, calls = 8, 1 << 20, 4
	for _, fileBytes := range []int{16 << 10, pieces * pieceBytes} {
		l := &listing.Listing{Entries: []listing.Entry{{Kind: listing.Folder}}}
		for range pieces * pieceBytes / fileBytes {
			l.Entries = append(l.Entries, listing.Entry{Kind: listing.File, Size: int64(fileBytes)})
		}
		synctest.Test(t, func(t *testing.T) {
			n, layout, contents := tree.NewNeighbours(calls), l.Layout(), make([]byte, pieces*pieceBytes)
			var mu sync.Mutex
			underWay := map[int]int{} // by piece
			count := func(piece, calls int) {
				mu.Lock()
				defer mu.Unlock()
				if underWay[piece] += calls; underWay[piece] == 0 {
					delete(underWay, piece)
				} else if len(underWay) > 2 {
					t.Errorf("calls are under way at %v", underWay)
				}
			}
			fill := func(i int, part []byte, fileOff int64) error {
				off := (i-1)*fileBytes + int(fileOff)
				count(off/pieceBytes, 1)
				defer count(off/pieceBytes, -1)
				if time.Sleep(time.Millisecond); &part[0] == &contents[off] {
					copy(part, bytes.Repeat([]byte{1}, len(part)))
				}
				return nil
			}
			var callers sync.WaitGroup
			for off := 0; off < len(contents); off += pieceBytes {
				callers.Go(func() {
					if err := n.EachPart(layout, contents[off:off+pieceBytes], int64(off), fill); err != nil {
						t.Error(err)
					}
				})
			}
			if callers.Wait(); bytes.IndexByte(contents, 0) >= 0 {
				t.Errorf("byte %d had no call for its place", bytes.IndexByte(contents, 0))
			}
		})
	}
}
