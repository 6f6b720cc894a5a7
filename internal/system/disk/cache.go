package disk

import (
	"errors"
	"io/fs"
	"os"
)

// Uncache makes what is read of f from now on be what its device holds. After a
// failed write the system may keep the bytes cached as if they were stored, and
// report success for every later sync. So a file that an earlier run or another
// program wrote counts only once it is uncached and checked.
//
// Pending writes go to the device first. It is no error if they fail: the check
// then finds what is missing. Uncache makes nothing durable.
func Uncache(f *os.File) error {
	info, err := f.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return err
	}
	if err := uncache(f, info.Size()); err != nil {
		return &fs.PathError{Op: "reread", Path: f.Name(), Err: err}
	}
	return nil
}

// UncachePath is [Uncache] for the file at path, if there is one.
func UncachePath(path string) error {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	return Uncache(f)
}
