package source

// An excluded file that was copied over a sent one has no new path and no trace. Only its bytes show it. A send
// reads no file in an excluded folder, and no excluded object, so for those the size has to do.

import (
	"bytes"
	"context"
	"io"
	"os"

	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
)

// glimpseBytes are compared at each end of two files. A match only causes a question, so the middle may go unread.
const glimpseBytes = 1 << 20

// An unsent is an excluded file.
type unsent struct {
	path   string
	size   int64
	unread bool // it lies in an excluded folder, or on no disk
}

// findCopied says, by entry, why a file may have got an excluded file's bytes since it was sent, or "". had are the
// entries that were sent, by their paths below the top.
func (s *Source) findCopied(ctx context.Context, had map[string]*listing.Entry) ([]string, error) {
	found := make([]string, len(s.listing.Entries))
	if len(s.leftOut)+len(s.leftOutFolders)+len(s.leftOutNames) == 0 {
		return found, nil
	}
	sizes, err := s.changedSizes(ctx, had)
	if err != nil {
		return nil, err
	}
	bySize, err := s.unsentOf(ctx, sizes)
	if err != nil {
		return nil, err
	}
	return found, tree.Each(ctx, len(found), func(i int) error {
		defer s.walker.advance()
		for _, other := range bySize[sizes[i]] {
			if found[i] = other.suspicion(s.realPath(i)); found[i] != "" {
				break
			}
		}
		return nil
	})
}

// changedSizes returns, by entry, the size of a file that has changed since it was sent, or 0.
func (s *Source) changedSizes(ctx context.Context, had map[string]*listing.Entry) ([]int64, error) {
	sizes := make([]int64, len(s.listing.Entries))
	return sizes, tree.Each(ctx, len(sizes), func(i int) error {
		defer s.walker.advance()
		now, sent := s.listing.Entries[i], had[s.listing.Inner(i)]
		if sent == nil || now.Kind != listing.File {
			return nil
		}
		if s.onDisk() {
			info, err := os.Stat(s.realPath(i))
			if err != nil {
				return nil //nolint:nilerr // the scan names what it can't examine
			}
			now.Size, now.ModTime = info.Size(), modTime(info)
		}
		if now.Size != sent.Size || now.ModTime != sent.ModTime {
			sizes[i] = now.Size
		}
		return nil
	})
}

// unsentOf returns the excluded files that have one of these sizes, other than 0.
func (s *Source) unsentOf(ctx context.Context, sizes []int64) (map[int64][]unsent, error) {
	bySize := map[int64][]unsent{}
	for _, size := range sizes {
		bySize[size] = nil
	}
	if delete(bySize, 0); len(bySize) == 0 {
		return nil, nil
	}
	add := func(u unsent) {
		const mostTries = 64 // excluded frames may all have one size
		if same, sought := bySize[u.size]; sought && len(same) < mostTries {
			bySize[u.size] = append(same, u)
		} else if sought && u.unread {
			same[mostTries-1] = u
		}
	}
	addFile := func(path string, unread bool) {
		if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() {
			add(unsent{path, info.Size(), unread})
		}
		s.walker.advance()
	}
	for _, path := range s.leftOut {
		addFile(path, false)
	}
	for _, u := range s.leftOutNames {
		add(u)
	}
	return bySize, s.walker.eachFileIn(ctx, s.leftOutFolders, func(path string) { addFile(path, true) })
}

// suspicion says why the file at path, which has u's size, may be a copy of u, or "".
func (u unsent) suspicion(path string) string {
	switch {
	case isSameFile(path, u.path):
	case u.unread:
		return "has changed, and has the size of " + printable.Text(u.path) + ", which is left out"
	case seemsCopied(path, u.path, u.size):
		return "is now a copy of " + printable.Text(u.path) + ", which is left out"
	}
	return ""
}

// isSameFile reports whether two paths are hard links to one file. path is "" for a file that is on no disk.
func isSameFile(path, other string) bool {
	a, err := os.Stat(path)
	if err != nil {
		return false
	}
	b, err := os.Stat(other)
	return err == nil && os.SameFile(a, b)
}

// seemsCopied reports whether two files of one size begin and end alike.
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
	for _, r := range []listing.Range{{Length: glimpseBytes >> 8}, {Length: glimpseBytes}, {Off: max(size-glimpseBytes, 0), Length: glimpseBytes}} {
		first, errA := io.ReadAll(io.NewSectionReader(a, r.Off, r.Length))
		second, errB := io.ReadAll(io.NewSectionReader(b, r.Off, r.Length))
		if errA != nil || errB != nil || !bytes.Equal(first, second) {
			return false
		}
	}
	return true
}
