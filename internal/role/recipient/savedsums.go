package recipient

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"sync/atomic"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/home"
)

const objectsKind = "objects"

// ObjectNotes returns the home's folder for what it knows of a delivery's objects in stores.
func ObjectNotes(h *home.Home, id delivery.ID) string { return h.WorkPath(objectsKind, id.String()) }

// savedSums keep the checksum that [Sums] have of each verified piece, so that a rerun need not read a store's objects
// back. They verify nothing for a receipt. The file is never synced: a piece whose checksum is zero is read or fetched again.
type savedSums struct {
	file    *os.File
	byPiece []atomic.Uint64
}

func openSavedSums(h *home.Home, id delivery.ID, pieces int) (*savedSums, error) {
	folder, err := h.WorkDir(objectsKind, id.String())
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(folder, "pieces.1"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fault.Local.Wrap(err)
	}
	s, data := &savedSums{file, make([]atomic.Uint64, pieces)}, make([]byte, 8*pieces)
	read, _ := file.ReadAt(data, 0)
	for index := range read / 8 {
		s.byPiece[index].Store(binary.BigEndian.Uint64(data[8*index:]))
	}
	return s, nil
}

func (s *savedSums) get(index int) uint64 { return s.byPiece[index].Load() }

func (s *savedSums) set(index int, sum uint64) {
	if s.byPiece[index].Swap(sum) != sum {
		_, _ = s.file.WriteAt(binary.BigEndian.AppendUint64(nil, sum), 8*int64(index))
	}
}

func (s *savedSums) close() { _ = s.file.Close() }
