package lotstore

import "slices"

// maxReaders bounds the lots whose files are kept open for serving.
const maxReaders = 128

// serve reads from the lot's file, which it keeps open until the next [Store.Probe].
// So a file that is gone is noticed by then, and a disk can be unmounted.
func (l *Lot) serve(mode Mode, row int, pages []byte, offset int64) error {
	var oldest *Lot
	defer func() {
		if oldest != nil {
			oldest.closeReaders()
		}
	}()
	l.file.RLock()
	defer l.file.RUnlock()
	if l.kind == "" {
		return ErrAbsent
	}
	s := l.parent.store
	s.mu.Lock()
	f := s.readers[reader{l, mode}]
	s.mu.Unlock()
	if f == nil {
		var err error
		if f, err = s.FS.Open(l.path(), mode); err != nil {
			return err
		}
		var kept bool
		if kept, oldest = s.keepOpen(reader{l, mode}, f); !kept {
			defer f.Close()
		}
	}
	if mode == Cached {
		s.ahead.fetch(l, f, l.Admitted().Geometry, row)
	}
	_, err := f.ReadAt(pages, offset)
	return err
}

type reader struct {
	lot  *Lot
	mode Mode
}

// keepOpen returns the lot whose files should be closed to make room, if any.
func (s *Store) keepOpen(r reader, f File) (kept bool, oldest *Lot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.readers[r] != nil || s.closed {
		return false, nil
	}
	if s.readers[r] = f; !slices.Contains(s.reading, r.lot) {
		s.reading = append(s.reading, r.lot)
	}
	if len(s.reading) > maxReaders {
		oldest, s.reading = s.reading[0], slices.Delete(s.reading, 0, 1)
	}
	return true, oldest
}

func (l *Lot) closeReaders() {
	l.file.Lock()
	defer l.file.Unlock()
	l.closeIdleReaders()
}

// closeIdleReaders closes the files that are kept open to serve the lot. The caller holds the file lock exclusively.
func (l *Lot) closeIdleReaders() {
	s := l.parent.store
	var files []File
	s.mu.Lock()
	for _, mode := range []Mode{Cached, Direct} {
		if f := s.readers[reader{l, mode}]; f != nil {
			files = append(files, f)
			delete(s.readers, reader{l, mode})
		}
	}
	if len(files) > 0 {
		s.reading = slices.DeleteFunc(s.reading, func(other *Lot) bool { return other == l })
	}
	s.mu.Unlock()
	for _, f := range files {
		_ = f.Close() // it was only read
	}
}

func (s *Store) closeReaders() {
	s.mu.Lock()
	lots := slices.Clone(s.reading)
	s.mu.Unlock()
	for _, lot := range lots {
		lot.closeReaders()
	}
}
