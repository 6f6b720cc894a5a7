// Package disk writes small files so that they survive a power cut, keeps a
// failed write from passing for a stored one, and locks work against a second process.
package disk

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// WriteFile is [Disk.WriteFile] on the system's disk.
func WriteFile(path string, data []byte, perm fs.FileMode) error {
	return Disk{}.WriteFile(path, data, perm)
}

// MkdirAll is [Disk.MkdirAll] on the system's disk.
func MkdirAll(dir string, perm fs.FileMode) error { return Disk{}.MkdirAll(dir, perm) }

// A Disk makes its changes through an [FS]. The zero value is the system's.
type Disk struct{ Through FS }

// FS returns the calls that d makes its changes with.
func (d Disk) FS() FS {
	if d.Through == nil {
		return System{}
	}
	return d.Through
}

// WriteFile replaces path with data, under perm less the umask. Once it returns nil, the file survives a
// power cut. After an error or a crash, path has its old content or the new.
func (d Disk) WriteFile(path string, data []byte, perm fs.FileMode) error {
	dir, name := filepath.Dir(path), TempName(path)
	temp, err := d.FS().OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, perm)
	if err != nil {
		return err
	}
	_, err = temp.WriteAt(data, 0)
	if err = errors.Join(err, temp.Sync(), temp.Close()); err == nil {
		err = d.FS().SyncAfter(dir, func() error { return d.FS().Rename(name, path) })
	}
	if err != nil {
		_ = d.FS().Remove(name) // it is gone if only the folder's sync failed
	}
	return err
}

// TempName returns a hidden name beside path, for a file that is to take its place.
func TempName(path string) string {
	return filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+"."+rand.Text()[:10]+".tmp")
}

// Rewrite makes a small file that an earlier run wrote survive a power cut. A sync is not enough: if that run's sync
// failed, the next sync succeeds and writes nothing.
func (d Disk) Rewrite(path string, perm fs.FileMode) error {
	data, err := ReadFile(path)
	if err != nil {
		return err
	}
	return d.WriteFile(path, data, perm)
}

// MkdirAll is [os.MkdirAll] for folders that must survive a power cut.
func (d Disk) MkdirAll(dir string, perm fs.FileMode) error {
	if info, err := os.Stat(dir); err == nil && info.IsDir() {
		return nil
	}
	parent := filepath.Dir(dir)
	if parent != dir {
		if err := d.MkdirAll(parent, perm); err != nil {
			return err
		}
	}
	if err := d.FS().MkdirAll(dir, perm); err != nil {
		return err
	}
	err := d.FS().SyncDir(parent)
	if err != nil {
		_ = d.FS().Remove(dir) // or the next call would take it for durable
	}
	return err
}
