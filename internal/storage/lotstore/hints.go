package lotstore

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"slices"

	"github.com/cespare/xxhash/v2"

	"baton/internal/core/digest"
	"baton/internal/core/share"
	"baton/internal/system/buffer"
)

// A relay needs a lot's root to sign for it. Reading each root from its lot's header would keep a spinning disk of
// 4 TB busy for three minutes after a start, and the keepers would give the relay up. So one file lists the roots.
// It is only a hint: it may be old, damaged or missing.
//
// The file has a count, that many entries, a checksum of all that, and zeros up to a page. An entry is a hash of a
// lot file's name, and the lot's root.
const (
	hintsFile, newHintsFile = "roots", "roots.new"
	hintBytes               = 8 + digest.Size
	// The file is rewritten once this many lots have come or gone. That many headers can be read in a second.
	staleHints = 64
)

func (l *Lot) hintKey() uint64 { return xxhash.Sum64String(l.named(signedFile).String()) }

// takeHints gives the signed lots their roots, as the store opens.
func (s *Store) takeHints() {
	entries, roots := s.readHints(), map[uint64]digest.Hash{}
	for entry := range slices.Chunk(entries, hintBytes) {
		roots[binary.BigEndian.Uint64(entry)] = digest.Hash(entry[8:])
	}
	for _, stored := range s.deliveries {
		for _, lot := range stored.lots {
			if len(roots) > 0 && lot.state == held {
				lot.root = roots[lot.hintKey()]
			}
			if lot.root != (digest.Hash{}) {
				s.unread = append(s.unread, lot)
			}
		}
	}
	s.hinted, s.unhinted = true, len(roots)-len(s.unread)
}

// readHints returns the file's entries, or none.
func (s *Store) readHints() []byte {
	size, err := s.FS.Size(hintsFile)
	if err != nil || size > 2*share.MaxLots*hintBytes {
		return nil
	}
	f, err := s.FS.Open(hintsFile, Cached)
	if err != nil {
		return nil
	}
	defer f.Close()
	data := buffer.New(buffer.RoundUp(int(size)))
	_, _ = f.ReadAt(data, 0) // a failed read fails the checksum
	end := 4 + int64(binary.BigEndian.Uint32(data))*hintBytes
	if end+crc32.Size > size || crc32.Checksum(data[:end], castagnoli) != binary.BigEndian.Uint32(data[end:]) {
		return nil
	}
	return data[4:end]
}

// saveHints writes the file anew if it is stale, and removes it from an empty store.
func (s *Store) saveHints() error {
	s.mu.Lock()
	changes, isEmpty := s.unhinted, s.usage.Signed == 0
	if changes < staleHints && (!isEmpty || !s.hinted) {
		s.mu.Unlock()
		return nil
	}
	roots := map[*Lot]digest.Hash{}
	for _, stored := range s.deliveries {
		for _, lot := range stored.lots {
			if lot.state == held && lot.root != (digest.Hash{}) {
				roots[lot] = lot.root
			}
		}
	}
	s.mu.Unlock()
	if err := s.writeHints(roots); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hinted, s.unhinted = len(roots) > 0, s.unhinted-changes
	return nil
}

func (s *Store) writeHints(roots map[*Lot]digest.Hash) error {
	if len(roots) == 0 {
		if err := s.FS.Remove(hintsFile); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	pages := buffer.New(buffer.RoundUp(4 + len(roots)*hintBytes + crc32.Size))
	data := binary.BigEndian.AppendUint32(pages[:0], uint32(len(roots)))
	for lot, root := range roots {
		data = append(binary.BigEndian.AppendUint64(data, lot.hintKey()), root[:]...)
	}
	binary.BigEndian.PutUint32(pages[len(data):], crc32.Checksum(data, castagnoli))
	f, err := s.FS.Create(newHintsFile, Write, 0, int64(len(pages)))
	if err != nil {
		return err
	}
	if err := errors.Join(write(f, pages, 0, true), f.Close()); err != nil {
		return err
	}
	return s.FS.Rename(newHintsFile, hintsFile)
}

// CheckHeader reads the header of one lot whose root came from the hints file, and withdraws the lot if the header
// is damaged. It reports false if no such lot is left. If a read fails, the scrub checks the lot later.
func (s *Store) CheckHeader() bool {
	s.mu.Lock()
	if len(s.unread) == 0 {
		s.unread = nil
		s.mu.Unlock()
		return false
	}
	lot := s.unread[0]
	s.unread = s.unread[1:]
	s.mu.Unlock()
	_, _ = lot.header()
	return true
}
