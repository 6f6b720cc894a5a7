package lotstore

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"baton/internal/core/share"
	"baton/internal/system/buffer"
)

const (
	probeFile = "probe"
	// A disk that takes longer than this over one page gets no new lots meanwhile.
	stallTime = 20 * time.Second
)

type health struct {
	trouble  error     // why the last write failed
	probing  time.Time // when the running probe began
	diskFree int64     // when last measured
	claimed  int64     // reserved, and not yet taken from diskFree
}

func (h *health) err() error {
	switch {
	case errors.Is(h.trouble, syscall.ENOSPC):
		return fmt.Errorf("%w: the disk is full", ErrFull)
	case errors.Is(h.trouble, syscall.EROFS):
		return fmt.Errorf("the disk is read-only: %w", h.trouble)
	case h.trouble == nil && !h.probing.IsZero() && time.Since(h.probing) > stallTime:
		return fmt.Errorf("the disk has not finished a write in %s", stallTime)
	}
	return h.trouble
}

// Trouble returns why the store takes no new lots, or nil if it does.
func (s *Store) Trouble() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.health.err()
}

// Free returns the bytes that can still be reserved: none while there is trouble.
func (s *Store) Free() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.health.err() != nil {
		return 0
	}
	return s.free()
}

func (s *Store) free() int64 {
	if s.usage.Signed+s.usage.Filling+s.usage.Damaged >= share.MaxLots {
		return 0
	}
	return max(0, min(s.Capacity-s.usage.Bytes, s.health.diskFree-s.health.claimed))
}

// Probe tries a write, which starts or ends [Store.Trouble], and removes files
// that were left over. The store's owner calls it at the start and then regularly.
func (s *Store) Probe() {
	s.mu.Lock()
	litter := s.litter
	s.litter, s.health.probing = nil, time.Now()
	s.mu.Unlock()
	s.closeReaders()
	for _, name := range litter {
		s.remove(name)
	}
	err := s.tryWrite()
	s.measureDisk()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.health.trouble, s.health.probing = err, time.Time{}
}

func (s *Store) tryWrite() error {
	if err := s.FS.Present(); err != nil {
		return err
	}
	if err := s.FS.Create(probeFile, 0, buffer.PageBytes); err != nil {
		return err
	}
	return errors.Join(s.writeAt(probeFile, buffer.New(buffer.PageBytes), 0, false), s.FS.Remove(probeFile))
}

func (s *Store) writeAt(name string, data []byte, offset int64, sync bool) error {
	f, err := s.FS.Open(name, Write)
	if err != nil {
		return err
	}
	return errors.Join(write(f, data, offset, sync), f.Close())
}

func (s *Store) measureDisk() {
	free, err := s.FS.Free()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		s.health.diskFree = free
	}
}

// remove deletes a file and gives its space back, or keeps it for the next probe.
func (s *Store) remove(name fileName) {
	err := s.FS.Remove(name.String())
	if errors.Is(err, fs.ErrNotExist) {
		err = s.FS.Present()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.litter = append(s.litter, name)
		return
	}
	s.usage.Bytes -= name.bytes
	s.health.diskFree += name.bytes
}
