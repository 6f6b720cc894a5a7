package lotstore

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"

	"baton/internal/system/buffer"
)

// adoptAll takes over the files of an earlier start, the oldest first.
func (s *Store) adoptAll(files []string) {
	var names []fileName
	for _, text := range files {
		if name, ok := parseName(text); ok {
			names = append(names, name)
		}
	}
	// A program that copies a file while the store renames it leaves the copy under the earlier name. Only the
	// likeliest of such twins is taken, since a repair of the other would end under the same name.
	likeliest := []fileKind{signedFile, damagedFile, partialFile}
	slices.SortFunc(names, func(a, b fileName) int {
		return cmp.Or(cmp.Compare(a.serial, b.serial), slices.Index(likeliest, a.kind)-slices.Index(likeliest, b.kind))
	})
	taken := map[fileName]bool{}
	for _, name := range names {
		stem := name
		stem.kind = ""
		s.adopt(name, taken[stem], name.kind == partialFile && !taken[stem] && !s.wasCommitted(name))
		taken[stem] = true
	}
}

func (s *Store) adopt(name fileName, twin, leftover bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.serial = name.serial
	s.usage.Bytes += name.bytes
	switch {
	case twin:
		s.litter = append(s.litter, name)
		return
	case leftover:
		s.leftovers = append(s.leftovers, name)
		return
	}
	lot := &Lot{parent: s.ensureDelivery(name.delivery), name: name, kind: name.kind}
	if name.kind == signedFile {
		lot.register(held)
	} else {
		lot.register(damaged)
	}
}

// wasCommitted reports whether a partial file has a header, which is written last, or can't be read.
// It may then have been signed for, and have lost its rename to a failing disk.
func (s *Store) wasCommitted(name fileName) bool {
	f, err := s.FS.Open(name.String(), Direct)
	if err != nil {
		return true
	}
	defer f.Close()
	page := buffer.New(buffer.PageBytes)
	_, err = f.ReadAt(page, 0)
	return err != nil && !errors.Is(err, io.EOF) || bytes.HasPrefix(page, []byte(magic))
}
