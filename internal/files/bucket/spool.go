package bucket

import (
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/files/tree"
)

// The spool holds at most the horizon and one unit while they fill, and sendingBytes while they are sent.
const (
	horizonBytes = 128 << 20
	sendingBytes = 96 << 20
	blockBytes   = 1 << 20
	// A larger part, of an object of over 335 GB, fills in a scratch file. So many of those are sent at once.
	mostInMemory, filesAtOnce = 32 << 20, 4
)

// A unitID names what one request sends: a part, or a small object, which is its own part 1.
type unitID struct {
	entry int
	part  int32
}

// A spool gathers pieces, in any order, into units.
type spool struct {
	folder   string // of the scratch files
	inMemory int64
	sending  *semaphore.Weighted
	blocks   sync.Pool

	mu    sync.Mutex
	units map[unitID]*unit
}

// A unit takes memory or disk only for the bytes that have come.
type unit struct {
	unitID
	size  int64
	spool *spool

	mu     sync.RWMutex
	have   listing.RangeSet
	full   bool
	freed  bool
	blocks [][]byte
	file   *os.File
	writes []written // to the file
}

// A written lets a read find what a disk has spoiled, since a request's checksum is made from that read.
type written struct {
	listing.Range
	sum uint32
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func newSpool(folder string) *spool {
	s := &spool{folder: folder, inMemory: mostInMemory, sending: semaphore.NewWeighted(sendingBytes), units: map[unitID]*unit{}}
	s.blocks.New = func() any { return new([blockBytes]byte) }
	return s
}

// write returns the unit if these bytes have filled it.
func (s *spool) write(id unitID, size int64, p []byte, off int64) (full *unit, _ error) {
	s.mu.Lock()
	u := s.units[id]
	if u == nil {
		u = &unit{unitID: id, size: size, spool: s}
		s.units[id] = u
	}
	s.mu.Unlock()
	u.mu.Lock()
	defer u.mu.Unlock()
	r := listing.Range{Off: off, Length: int64(len(p))}
	if u.freed || u.have.Covers(r) {
		return nil, nil
	} else if size <= s.inMemory {
		u.copyIn(p, off)
	} else if err := u.writeFile(p, r); err != nil {
		return nil, tree.Failure("write a part to", s.folder, err)
	}
	u.have.Add(r)
	if u.full = u.have.Covers(listing.Range{Length: size}); !u.full {
		return nil, nil
	}
	return u, nil
}

func (u *unit) copyIn(p []byte, off int64) {
	if u.blocks == nil {
		u.blocks = make([][]byte, (u.size+blockBytes-1)/blockBytes)
	}
	for len(p) > 0 {
		block := &u.blocks[off/blockBytes]
		if rest := u.size - off/blockBytes*blockBytes; *block == nil && rest < blockBytes {
			*block = make([]byte, rest)
		} else if *block == nil {
			*block = u.spool.blocks.Get().(*[blockBytes]byte)[:]
		}
		n := copy((*block)[off%blockBytes:], p)
		p, off = p[n:], off+int64(n)
	}
}

func (u *unit) writeFile(p []byte, r listing.Range) (err error) {
	if u.file == nil {
		if err := os.MkdirAll(u.spool.folder, 0o700); err != nil {
			return err
		} else if u.file, err = os.CreateTemp(u.spool.folder, ""); err != nil {
			return err
		}
		_ = os.Remove(u.file.Name()) // so a kill leaves nothing, except on Windows
	}
	for _, gap := range u.have.Gaps(r) {
		data := p[gap.Off-r.Off:][:gap.Length]
		if _, err := u.file.WriteAt(data, gap.Off); err != nil {
			return err
		}
		u.writes = append(u.writes, written{gap, crc32.Checksum(data, castagnoli)})
	}
	return nil
}

func (s *spool) read(id unitID, p []byte, off int64) error {
	s.mu.Lock()
	u := s.units[id]
	if s.mu.Unlock(); u == nil {
		return errPassedOn
	}
	_, err := u.ReadAt(p, off)
	return err
}

func (u *unit) Size() int64 { return u.size }

func (u *unit) ReadAt(p []byte, off int64) (n int, err error) {
	u.mu.RLock()
	defer u.mu.RUnlock()
	if u.freed || !u.full && !u.have.Covers(listing.Range{Off: off, Length: int64(len(p))}) {
		return 0, errPassedOn
	} else if u.file != nil {
		n, err = u.file.ReadAt(p, off)
		return n, tree.Failure("read a part from", u.spool.folder, err)
	}
	for n < len(p) {
		at := off + int64(n)
		n += copy(p[n:], u.blocks[at/blockBytes][at%blockBytes:])
	}
	return n, nil
}

var errSpoiled = errors.New("the disk gives other bytes than were written")

// WriteTo gives all of a full unit to a hash.
func (u *unit) WriteTo(hash io.Writer) (int64, error) {
	for _, block := range u.blocks {
		_, _ = hash.Write(block) // it never fails
	}
	slices.SortFunc(u.writes, func(a, b written) int { return cmp.Compare(a.Off, b.Off) })
	var data []byte
	for _, w := range u.writes {
		data = slices.Grow(data[:0], int(w.Length))[:w.Length]
		if _, err := u.ReadAt(data, w.Off); err != nil {
			return 0, err
		} else if crc32.Checksum(data, castagnoli) != w.sum {
			return 0, fault.WithHint(tree.Failure("read a part from", u.spool.folder, errSpoiled), "check that disk, and run the same command again")
		}
		_, _ = hash.Write(data) // likewise
	}
	return u.size, nil
}

// admit waits until a full unit may be sent. done frees it.
func (s *spool) admit(ctx context.Context, u *unit) (done func(), _ error) {
	share := max(u.size, sendingBytes/atOnce)
	if u.file != nil {
		share = sendingBytes / filesAtOnce
	}
	return func() {
		s.mu.Lock()
		delete(s.units, u.unitID)
		s.mu.Unlock()
		u.free()
		s.sending.Release(share)
	}, s.sending.Acquire(ctx, share)
}

func (u *unit) free() {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, block := range u.blocks {
		if len(block) == blockBytes {
			u.spool.blocks.Put((*[blockBytes]byte)(block))
		}
	}
	if u.file != nil {
		_, _ = u.file.Close(), os.Remove(u.file.Name()) // the folder is removed in the end
	}
	u.freed, u.blocks, u.file = true, nil, nil
}

// clear drops all units. None is being sent.
func (s *spool) clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, u := range s.units {
		u.free()
		delete(s.units, id)
	}
}

func (s *spool) close() {
	s.clear()
	_ = os.RemoveAll(s.folder) // the next run tries again
}
