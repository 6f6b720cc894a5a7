package lotstore

import "slices"

// maxReaders bounds the lots whose files are kept open for serving.
const maxReaders = 128

// serve has use read from the lot's file, which it keeps open until the next [Store.Probe].
// So a file that is gone is noticed by then, and a disk can be unmounted.
func (l *Lot) serve(use func(File) error) error {
	var oldest *Lot
	defer func() {
		if oldest != nil {
			oldest.closeReader()
		}
	}()
	l.file.RLock()
	defer l.file.RUnlock()
	if l.kind == "" {
		return ErrAbsent
	}
	s := l.shelf.store
	s.mu.Lock()
	f := l.reader
	s.mu.Unlock()
	if f == nil {
		var err error
		if f, err = s.FS.Open(l.path(), Cached); err != nil {
			return err
		}
		var kept bool
		if kept, oldest = l.keepOpen(f); !kept {
			defer f.Close()
		}
	}
	return use(f)
}

// keepOpen returns the lot whose file should be closed to make room, if any.
func (l *Lot) keepOpen(f File) (kept bool, oldest *Lot) {
	s := l.shelf.store
	s.mu.Lock()
	defer s.mu.Unlock()
	if l.reader != nil || s.closed {
		return false, nil
	}
	l.reader, s.reading = f, append(s.reading, l)
	if len(s.reading) > maxReaders {
		oldest, s.reading = s.reading[0], slices.Delete(s.reading, 0, 1)
	}
	return true, oldest
}

func (l *Lot) closeReader() {
	l.file.Lock()
	defer l.file.Unlock()
	l.closeIdleReader()
}

// closeIdleReader needs the file lock, exclusively.
func (l *Lot) closeIdleReader() {
	s := l.shelf.store
	s.mu.Lock()
	f := l.reader
	if f != nil {
		l.reader, s.reading = nil, slices.DeleteFunc(s.reading, func(other *Lot) bool { return other == l })
	}
	s.mu.Unlock()
	if f != nil {
		_ = f.Close() // it was only read
	}
}

func (s *Store) closeReaders() {
	s.mu.Lock()
	lots := slices.Clone(s.reading)
	s.mu.Unlock()
	for _, lot := range lots {
		lot.closeReader()
	}
}
