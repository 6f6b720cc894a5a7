package dest

import (
	"hash/maphash"
	"os"
	"slices"
	"sync"

	"baton/internal/core/listing"
)

// smallSums let the follower read a small file back by itself. A [Check] knows only whole pieces, so for a file
// across two of them it would read hundreds of neighbours again, which may have left the cache. They are safe for concurrent use.
type smallSums struct {
	mu      sync.Mutex
	byEntry map[int][]writeSum // nil if no follower runs
}

// A writeSum is the checksum of one write to a file.
type writeSum struct {
	off, length int32
	sum         uint64
}

var smallRooms = sync.Pool{New: func() any { return new([]byte) }}

// suit reports whether a file of that size gets such sums.
func (s *smallSums) suit(size int64) bool { return s.byEntry != nil && size < largeFileBytes }

func (s *smallSums) note(i int, p []byte, off int64) {
	sum := writeSum{int32(off), int32(len(p)), maphash.Bytes(fingerprintSeed, p)}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.byEntry[i] = append(s.byEntry[i], sum)
}

// take returns entry i's sums, and forgets them.
func (s *smallSums) take(i int) []writeSum {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer delete(s.byEntry, i)
	return s.byEntry[i]
}

// isAsWritten reports whether the writes behind sums have filled entry i, and it still has their bytes.
// f is its handle, or nil.
func (s *stage) isAsWritten(i int, f *os.File, sums []writeSum) bool {
	var filled listing.RangeSet
	for _, write := range sums {
		filled.Add(Range{Off: int64(write.off), Length: int64(write.length)})
	}
	if !filled.Covers(Range{Length: s.listing.Entries[i].Size}) {
		return false
	}
	if f == nil {
		var err error
		if f, err = s.tree.Open(i); err != nil {
			return false
		}
		defer f.Close()
	}
	room, _ := smallRooms.Get().(*[]byte)
	defer smallRooms.Put(room)
	for _, want := range sums {
		*room = slices.Grow((*room)[:0], int(want.length))[:want.length]
		if _, err := f.ReadAt(*room, int64(want.off)); err != nil || maphash.Bytes(fingerprintSeed, *room) != want.sum {
			return false
		}
	}
	return true
}
