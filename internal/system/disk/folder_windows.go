package disk

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/windows"
)

// Sync makes what was written to f survive a power cut.
func Sync(f *os.File) error { return f.Sync() }

// SyncFolder makes the names in an open folder survive a power cut. A flush needs
// another handle, with the right to add a file or else a folder. Some shares have
// no such call, which is no error.
func SyncFolder(folder *os.File) error {
	handle, err := open(folder.Name(), windows.FILE_WRITE_DATA, windows.FILE_FLAG_BACKUP_SEMANTICS)
	if errors.Is(err, fs.ErrPermission) {
		handle, err = open(folder.Name(), windows.FILE_APPEND_DATA, windows.FILE_FLAG_BACKUP_SEMANTICS)
	}
	if err != nil {
		return err
	}
	defer handle.Close()
	if err := handle.Sync(); !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, windows.ERROR_INVALID_FUNCTION) {
		return err
	}
	return nil
}

const shareAll = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE

// open opens a file with rights and flags that package os can't ask for, and shares it with all other handles.
func open(path string, access, flags uint32) (*os.File, error) {
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return nil, err
	}
	handle, err := windows.CreateFile(name, access, shareAll, nil, windows.OPEN_EXISTING, flags, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(handle), path), nil
}

// openToRead is [os.Open] for a file that another command may be replacing, which that call would clash with.
func openToRead(path string) (*os.File, error) {
	return open(path, windows.GENERIC_READ, windows.FILE_FLAG_BACKUP_SEMANTICS)
}

// Rename is [os.Rename], but returns only once the move is on the disk.
func Rename(from, to string) error {
	source, sourceErr := windows.UTF16PtrFromString(from)
	target, targetErr := windows.UTF16PtrFromString(to)
	err := errors.Join(sourceErr, targetErr)
	if err == nil {
		err = move(source, target)
	}
	if err != nil {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: err}
	}
	return nil
}

// move tries for two seconds, since Windows replaces no file while a virus scanner or another command reads it.
func move(source, target *uint16) (err error) {
	const tries, pause = 100, 20 * time.Millisecond
	for range tries {
		err = windows.MoveFileEx(source, target, windows.MOVEFILE_REPLACE_EXISTING|windows.MOVEFILE_WRITE_THROUGH)
		if !errors.Is(err, windows.ERROR_ACCESS_DENIED) && !errors.Is(err, windows.ERROR_SHARING_VIOLATION) {
			break
		}
		time.Sleep(pause)
	}
	return err
}
