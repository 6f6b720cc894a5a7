package dest

import (
	"cmp"
	"io/fs"
	"os"
	"sync"
)

// A stagedFile is an open file of a stage.
type stagedFile struct {
	*os.File
	stage    *stage
	entry    int
	endWatch func() bool

	openDirect sync.Once
	direct     *os.File // the same file, past the page cache
	directErr  error
}

func (s *stage) open(i int) (*stagedFile, error) {
	if err := s.takeOver(i); err != nil {
		return nil, err
	}
	flag, first := 0, !s.made[i].Load()
	if first {
		flag = os.O_CREATE
	}
	opened, err := s.openFile(i, flag)
	if err != nil {
		return nil, err
	}
	f, size := &stagedFile{File: opened, stage: s, entry: i, endWatch: noWatch{}.watch(opened)}, s.listing.Entries[i].Size
	if first && size >= largeFileBytes {
		if err := f.change(func() error { return s.volume.reserve(opened, size) }); err != nil && !unsupported(err) {
			_ = opened.Close()
			return nil, err
		}
	}
	if size >= largeFileBytes {
		shard := s.guard.lock(i) // or the closing of an earlier handle might count as another's
		f.endWatch = s.closes.watch(opened)
		shard.Unlock()
	}
	s.pins.add(opened)
	s.made[i].Store(true)
	return f, nil
}

// change runs a call that changes the file.
func (f *stagedFile) change(call func() error) error {
	return f.stage.guard.around(f.entry, f.Stat, call)
}

func (f *stagedFile) directHandle() (*os.File, error) {
	f.openDirect.Do(func() {
		stopReadahead(f.File)
		f.direct, f.directErr = f.stage.openFile(f.entry, directFlag)
	})
	return f.direct, f.directErr
}

// Close syncs the file first if a failed write might be forgotten with it.
func (f *stagedFile) Close() error {
	s := f.stage
	if s.syncAllReports {
		return f.closeHandles()
	}
	// A share may set the file's times only now.
	return s.guard.around(f.entry, func() (fs.FileInfo, error) { return s.tree.Lstat(f.entry) }, func() error {
		var err error
		if s.pins.missed.Load() {
			err = s.volume.syncOpen(f.File)
		}
		return cmp.Or(err, f.closeHandles())
	})
}

func (f *stagedFile) closeHandles() error {
	g := &f.stage.guard
	defer g.lock(f.entry).Unlock()
	if f.endWatch() {
		g.prints[f.entry] = disturbed
	}
	var err error
	if f.direct != nil {
		err = f.direct.Close()
	}
	return cmp.Or(err, f.File.Close())
}
