package disk

import (
	"io"
	"io/fs"
	"os"
	"sync"
)

// An FS is the calls that change the system's files, as in package os.
type FS interface {
	MkdirAll(path string, perm fs.FileMode) error
	OpenFile(path string, flag int, perm fs.FileMode) (File, error)
	Rename(from, to string) error
	Remove(path string) error
	SyncDir(dir string) error
	SyncAfter(dir string, change func() error) error
}

// A File is part of an [*os.File]. Once a Sync has failed, every later one does.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Name() string
	Stat() (fs.FileInfo, error)
	Truncate(size int64) error
	Sync() error
}

// System is the [FS] of the operating system. What it creates under a mode that gives
// the group and others nothing is private also on Windows, where package os ignores that.
type System struct{}

// MkdirAll implements [FS].
func (System) MkdirAll(path string, perm fs.FileMode) error { return mkdirAll(path, perm) }

// OpenFile implements [FS].
func (System) OpenFile(path string, flag int, perm fs.FileMode) (File, error) {
	file, err := openFile(path, flag, perm)
	if err != nil {
		return nil, err
	}
	return &systemFile{File: file}, nil
}

type systemFile struct {
	*os.File
	syncing sync.Mutex
	failure error // the system reports it only once
}

func (f *systemFile) Sync() error {
	f.syncing.Lock()
	defer f.syncing.Unlock()
	if f.failure == nil {
		f.failure = Sync(f.File)
	}
	return f.failure
}

// Rename implements [FS].
func (System) Rename(from, to string) error { return Rename(from, to) }

// Remove implements [FS].
func (System) Remove(path string) error { return os.Remove(path) }

// SyncDir implements [FS].
func (System) SyncDir(dir string) error { return SyncDir(dir) }

// SyncAfter implements [FS].
func (System) SyncAfter(dir string, change func() error) error { return SyncAfter(dir, change) }
