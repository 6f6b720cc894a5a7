package source

// An excluded file that was copied over a sent one has no new path and no trace. Only its bytes show it.

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"

	"baton/internal/core/listing"
	"baton/internal/files/tree"
)

// glimpseBytes are compared at each end of two files. A match only causes a question, so the middle may go unread.
const glimpseBytes = 1 << 20

// findCopied returns, by entry, the excluded file whose bytes a file has got since it was sent, or "". had are the
// entries that were sent, by their paths below the top.
func (s *Source) findCopied(ctx context.Context, had map[string]*listing.Entry) ([]string, error) {
	found, bySize := make([]string, len(s.listing.Entries)), map[int64][]string{}
	for _, path := range s.leftOut {
		if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			bySize[info.Size()] = append(bySize[info.Size()], path)
		}
		s.walker.advance()
	}
	if len(bySize) == 0 {
		return found, nil
	}
	return found, tree.Each(ctx, len(found), func(i int) error {
		defer s.walker.advance()
		sent := had[s.listing.Inner(i)]
		if sent == nil || s.listing.Entries[i].Kind != listing.File {
			return nil
		}
		info, err := os.Stat(s.realPath(i))
		if err != nil || info.Size() == sent.Size && info.ModTime().UnixNano() == sent.ModTime {
			return nil //nolint:nilerr // the scan names what it can't examine
		}
		const mostTries = 64 // excluded frames may all have one size
		for at, other := range bySize[info.Size()] {
			if at < mostTries && found[i] == "" && seemsCopied(s.realPath(i), other, info.Size()) {
				found[i] = other
			}
		}
		return nil
	})
}

// seemsCopied reports whether two files of one size are not the same file, and begin and end alike.
func seemsCopied(path, other string, size int64) bool {
	a, err := os.Open(path)
	if err != nil {
		return false
	}
	defer a.Close()
	b, err := os.Open(other)
	if err != nil {
		return false
	}
	defer b.Close()
	infoA, errA := a.Stat()
	infoB, errB := b.Stat()
	if errors.Join(errA, errB) != nil || os.SameFile(infoA, infoB) {
		return false
	}
	for _, r := range []listing.Range{{Length: glimpseBytes >> 8}, {Length: glimpseBytes}, {Off: max(size-glimpseBytes, 0), Length: glimpseBytes}} {
		first, errA := io.ReadAll(io.NewSectionReader(a, r.Off, r.Length))
		second, errB := io.ReadAll(io.NewSectionReader(b, r.Off, r.Length))
		if errA != nil || errB != nil || !bytes.Equal(first, second) {
			return false
		}
	}
	return true
}
