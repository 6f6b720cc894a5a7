package lotstore

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"baton/internal/core/share"
	"baton/internal/system/buffer"
	"baton/internal/system/disk"
)

const (
	probeFile = "probe"
	// A disk that takes longer than this over one write of a probe gets no new lots meanwhile.
	stallTime = 20 * time.Second
	// A probe writes this much at a time.
	probeStepBytes = 1 << 20
	// Once the store is within nearFullBytes of the size at which the disk was full, a probe tries to write past
	// that size. It is room for two of the largest lots.
	nearFullBytes = 600 << 20
)

type health struct {
	trouble  error     // why the last write failed
	probing  time.Time // when the running probe's latest write began
	probed   bool      // the disk was probed since the start
	hanging  int       // reads that have taken longer than stallTime, and are still running
	diskFree int64     // when last measured
	claimed  int64     // reserved, and not yet taken from diskFree

	// A disk may take a page and refuse a lot, and a quota does not show in its free space.
	// So a failure stands until a probe has done what failed.
	failedBytes int64 // the size of the largest lot that has failed since the last good probe
	fullAt      int64 // the total size of the files when the disk was found full, or 0
}

func (h *health) err() error {
	switch {
	case h.hanging > 0:
		return errReadsHang
	case errors.Is(h.trouble, ErrLedger):
		return h.trouble
	case disk.Full(h.trouble):
		return fmt.Errorf("%w: the disk is full: %w", ErrFull, cause(h.trouble))
	case errors.Is(h.trouble, syscall.EROFS):
		return fmt.Errorf("the disk is read-only: %w", h.trouble)
	case h.trouble == nil && !h.probing.IsZero() && time.Since(h.probing) > stallTime:
		return fmt.Errorf("the disk has not finished a write in %s", stallTime)
	}
	return h.trouble
}

var errReadsHang = fmt.Errorf("the disk has not finished a read in %s", stallTime)

// watchRead counts a read as hanging if done is not called within stallTime.
func (s *Store) watchRead() (done func()) {
	count := func(n int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.health.hanging += n
	}
	late := time.AfterFunc(stallTime, func() { count(1) })
	return func() {
		if !late.Stop() {
			count(-1)
		}
	}
}

func (s *Store) readsHang() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.health.hanging > 0 {
		return errReadsHang
	}
	return nil
}

// cause returns err's errno without the path, since peers are told why a disk is full.
func cause(err error) error {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno
}

// noteFailure starts [Store.Trouble] for a lot that could not be written. The lock is held.
func (s *Store) noteFailure(l *Lot, err error) {
	h := &s.health
	h.trouble = err
	if disk.Passing(err) || errors.Is(err, ErrLedger) {
		return
	}
	h.failedBytes = max(h.failedBytes, l.name.bytes)
	if disk.Full(err) {
		h.fullAt = s.fileBytes() + l.name.bytes
	}
}

// fileBytes returns the size of the files that exist. The lock is held.
func (s *Store) fileBytes() int64 { return s.usage.Bytes - s.health.claimed }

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
	h := &s.health
	if s.usage.Signed+s.usage.Filling+s.usage.Damaged+s.usage.Missing >= share.MaxLots {
		return 0
	}
	free := min(s.Capacity-s.usage.Bytes, h.diskFree-h.claimed)
	if h.fullAt > 0 {
		free = min(free, h.fullAt-s.usage.Bytes-nearFullBytes/2)
	}
	return max(0, free)
}

// Probe looks at the disk, which starts or ends [Store.Trouble], and removes files that were
// left over. It tries a write, unless the store is well and no lot is filling,
// so that an idle disk can sleep. The store's owner calls it at the start and then regularly.
func (s *Store) Probe() {
	alone := s.Alone == nil || s.Alone()
	s.mu.Lock()
	var litter []fileName
	if s.health.probing = time.Now(); alone {
		s.lapseLeftovers()
		litter, s.litter = s.litter, nil
	}
	s.mu.Unlock()
	s.closeReaders()
	for _, name := range litter {
		s.remove(name)
	}
	if err := s.saveHints(); err != nil {
		s.Log.Debug("could not list the lots' roots, which only makes the next start slower", "err", err)
	}
	err := s.measureDisk()
	s.mu.Lock()
	before := s.health
	bytes, passesFull := s.probeBytes()
	isIdle := before.probed && before.trouble == nil && !passesFull && before.diskFree >= probeStepBytes && s.usage.Filling == 0
	s.health.probed = true
	s.mu.Unlock()
	if err = cmp.Or(s.FS.Present(), err); err == nil && !isIdle {
		err = s.tryWrite(bytes)
	}
	err = cmp.Or(err, s.settleLedger())
	s.mu.Lock()
	defer s.mu.Unlock()
	h := &s.health
	h.probing = time.Time{}
	switch {
	case err != nil:
		h.trouble = err
	case h.failedBytes == before.failedBytes && h.fullAt == before.fullAt: // else a lot has failed meanwhile
		h.trouble, h.failedBytes = nil, 0
		if passesFull {
			h.fullAt = 0
		}
	}
}

// probeBytes returns how much the next probe must write, and whether that would show
// that the disk is no longer full where it was. The lock is held.
func (s *Store) probeBytes() (bytes int64, passesFull bool) {
	h := &s.health
	bytes = h.failedBytes
	if gap := h.fullAt - s.fileBytes(); h.fullAt > 0 && gap <= nearFullBytes {
		bytes, passesFull = max(bytes, gap), true
	}
	room := min(s.Capacity-s.usage.Bytes, h.diskFree-h.claimed) // more is not offered anyway
	return max(min(bytes, room)/buffer.PageBytes, 1) * buffer.PageBytes, passesFull
}

func (s *Store) tryWrite(bytes int64) error {
	err := s.fillProbe(bytes)
	removed := s.FS.Remove(probeFile)
	return cmp.Or(err, removed)
}

// fillProbe writes bytes that no file system can compress, since not all can claim space ahead.
func (s *Store) fillProbe(bytes int64) error {
	f, err := s.FS.Create(probeFile, Write, 0, bytes)
	if err != nil {
		return err
	}
	pages := buffer.New(int(min(bytes, probeStepBytes)))
	rand.Read(pages)
	for at := int64(0); at < bytes && err == nil; at += probeStepBytes {
		s.mu.Lock()
		s.health.probing = time.Now()
		s.mu.Unlock()
		err = write(f, pages[:min(bytes-at, probeStepBytes)], at, at+probeStepBytes >= bytes)
	}
	return errors.Join(err, f.Close())
}

func (s *Store) measureDisk() error {
	free, err := s.FS.Free()
	if err != nil {
		return fmt.Errorf("look at the disk: %w", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.health.diskFree = free
	return nil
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
