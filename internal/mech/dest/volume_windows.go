package dest

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/windows"
)

func (disk) space(dir string) (space, error) {
	name, err := windows.UTF16PtrFromString(dir + `\`)
	if err != nil {
		return space{}, err
	}
	var free, total uint64
	err = windows.GetDiskFreeSpaceEx(name, &free, &total, nil)
	return space{usage: usage{bytes: int64(free)}, totalBytes: int64(total), blockBytes: blockBytes}, err
}

func (disk) renameNew(dir *os.Root, from, to string) error { return renameIfFree(dir, from, to) }

// syncFile lifts a file's read-only attribute meanwhile, since only a file
// that is open for writing can be flushed.
func (disk) syncFile(path string) error {
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	if mode := info.Mode().Perm(); mode&0o200 == 0 {
		if err := os.Chmod(path, mode|0o200); err != nil {
			return err
		}
		return errors.Join(withFile(path, os.O_WRONLY, (*os.File).Sync), os.Chmod(path, mode))
	}
	return withFile(path, os.O_WRONLY, (*os.File).Sync)
}

// syncFolder flushes the folder where the file system lets it be opened for
// writing, as NTFS does.
func (disk) syncFolder(path string) error {
	f, err := os.OpenFile(path, os.O_WRONLY|windows.O_FILE_FLAG_BACKUP_SEMANTICS, 0)
	if err != nil {
		return nil //nolint:nilerr // there is no other way to ask
	}
	defer f.Close()
	if err := f.Sync(); !unsupported(err) && !errors.Is(err, windows.ERROR_INVALID_FUNCTION) {
		return err
	}
	return nil
}

func allocated(info fs.FileInfo) int64 { return info.Size() }

func isFull(err error) bool {
	return errors.Is(err, windows.ERROR_DISK_FULL) || errors.Is(err, windows.ERROR_HANDLE_DISK_FULL)
}

func isTooLarge(err error) bool {
	return errors.Is(err, windows.ERROR_FILE_TOO_LARGE) || errors.Is(err, windows.ERROR_FILE_SYSTEM_LIMITATION)
}
