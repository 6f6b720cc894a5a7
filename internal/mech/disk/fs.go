package disk

import (
	"io"
	"io/fs"
	"os"
)

// An FS is the calls that change the system's files, as in package os.
type FS interface {
	MkdirAll(path string, perm fs.FileMode) error
	OpenFile(path string, flag int, perm fs.FileMode) (File, error)
	Rename(from, to string) error
	Remove(path string) error
	SyncDir(dir string) error
}

// A File is part of an [*os.File].
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Name() string
	Stat() (fs.FileInfo, error)
	Chmod(perm fs.FileMode) error
	Truncate(size int64) error
	Sync() error
}

// System is the [FS] that only calls package os.
type System struct{}

// MkdirAll implements [FS].
func (System) MkdirAll(path string, perm fs.FileMode) error { return os.MkdirAll(path, perm) }

// OpenFile implements [FS].
func (System) OpenFile(path string, flag int, perm fs.FileMode) (File, error) {
	file, err := os.OpenFile(path, flag, perm)
	if err != nil {
		return nil, err
	}
	return file, nil
}

// Rename implements [FS].
func (System) Rename(from, to string) error { return os.Rename(from, to) }

// Remove implements [FS].
func (System) Remove(path string) error { return os.Remove(path) }

// SyncDir implements [FS].
func (System) SyncDir(dir string) error { return SyncDir(dir) }
