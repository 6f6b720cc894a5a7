package disk

import (
	"errors"
	"io/fs"
	"os"
)

// CloseUncached closes f, and makes what is read of its file from now on be what the device holds. After a
// failed write the system may keep the bytes cached as if they were stored, and
// report success for every later sync. So a file that an earlier run or another
// program wrote counts only once it is uncached and checked.
//
// Pending writes go to the device first. It is no error if they fail: the check
// then finds what is missing. It makes nothing durable. The caller must have no
// other handle to the file, since Windows keeps the cache while one is open.
func CloseUncached(f *os.File) error {
	info, err := f.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return errors.Join(err, f.Close())
	}
	if err := closeUncached(f, info.Size()); err != nil {
		return &fs.PathError{Op: "reread", Path: f.Name(), Err: err}
	}
	return nil
}

// UncachePath is [CloseUncached] for the file at path, if there is one.
func UncachePath(path string) error {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return CloseUncached(f)
}
