package recipient

import (
	"errors"
	"io"
	"os"
	"sync"

	"baton/internal/files/tree"
)

// A spillFile is a scratch file for pieces of which only some bytes have come. A slow holder can leave gigabytes of
// them waiting, too much for memory. Its slots are reused, and so mostly stay in the page cache. It is safe for
// concurrent use.
type spillFile struct {
	path      string
	slotBytes int64

	mu    sync.Mutex
	file  *os.File      // nil until the first write
	slots map[int]int64 // by piece
	spare []int64
}

func newSpillFile(path string, pieceBytes int) *spillFile {
	return &spillFile{path: path, slotBytes: int64(pieceBytes), slots: map[int]int64{}}
}

// take returns where a piece lies, and gives it a place if it has none.
func (b *spillFile) take(index int) (at int64, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.file == nil {
		_ = os.Remove(b.path) // a killed run may have left the file
		if b.file, err = os.OpenFile(b.path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return 0, err
		}
	}
	at, has := b.slots[index]
	if last := len(b.spare) - 1; !has && last >= 0 {
		at, b.spare = b.spare[last], b.spare[:last]
	} else if !has {
		at = int64(len(b.slots)) * b.slotBytes
	}
	b.slots[index] = at
	return at, nil
}

func (b *spillFile) write(index int, data []byte, off int64) error {
	at, err := b.take(index)
	if err == nil {
		_, err = b.file.WriteAt(data, at+off)
	}
	return tree.Failure("write", b.path, err)
}

// read fills in the bytes of a piece that were written. The other bytes may be anything.
func (b *spillFile) read(index int, plain []byte) error {
	b.mu.Lock()
	at, has := b.slots[index]
	if b.mu.Unlock(); !has {
		return nil
	}
	if _, err := b.file.ReadAt(plain, at); !errors.Is(err, io.EOF) {
		return tree.Failure("read", b.path, err)
	}
	return nil
}

func (b *spillFile) free(index int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if at, has := b.slots[index]; has {
		b.spare = append(b.spare, at)
		delete(b.slots, index)
	}
}

func (b *spillFile) close() {
	if b.file != nil {
		_, _ = b.file.Close(), os.Remove(b.path) // a leftover file is deleted with the partial data
	}
}

// A spill holds the pieces of which only some bytes have come.
type spill interface {
	write(index int, data []byte, off int64) error
	read(index int, plain []byte) error
	free(index int)
	close()
}

// A memorySpill is the spill of a destination that has no disk. Its horizon bounds the pieces that wait.
type memorySpill struct {
	rooms  sync.Pool
	pieces sync.Map // by index
}

func newMemorySpill(pieceBytes int) *memorySpill {
	return &memorySpill{rooms: sync.Pool{New: func() any { return new(make([]byte, pieceBytes)) }}}
}

func (m *memorySpill) write(index int, data []byte, off int64) error {
	fresh := m.rooms.Get()
	room, had := m.pieces.LoadOrStore(index, fresh)
	if had {
		m.rooms.Put(fresh)
	}
	copy((*room.(*[]byte))[off:], data)
	return nil
}

func (m *memorySpill) read(index int, plain []byte) error {
	if room, has := m.pieces.Load(index); has {
		copy(plain, *room.(*[]byte))
	}
	return nil
}

func (m *memorySpill) free(index int) {
	if room, had := m.pieces.LoadAndDelete(index); had {
		m.rooms.Put(room)
	}
}

func (m *memorySpill) close() { m.pieces.Clear() }
