package dest

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/windows"

	"baton/internal/files/tree"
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
func (disk) syncFile(parent tree.Parent, name string) error {
	info, err := parent.Lstat(name)
	if err != nil {
		return err
	}
	if mode := info.Mode().Perm(); mode&0o200 == 0 {
		if err := parent.Chmod(name, mode|0o200); err != nil {
			return err
		}
		return errors.Join(withFile(parent, name, os.O_WRONLY, (*os.File).Sync), parent.Chmod(name, mode))
	}
	return withFile(parent, name, os.O_WRONLY, (*os.File).Sync)
}

func (disk) syncOpen(f *os.File) error { return f.Sync() }

// changeTime is the creation time, which shows a replaced file. Package os reports no other.
func changeTime(info fs.FileInfo) int64 {
	data, _ := info.Sys().(*syscall.Win32FileAttributeData)
	return data.CreationTime.Nanoseconds()
}

func allocated(info fs.FileInfo) int64 { return info.Size() }

func isFull(err error) bool {
	return errors.Is(err, windows.ERROR_DISK_FULL) || errors.Is(err, windows.ERROR_HANDLE_DISK_FULL)
}

func (disk) trySize(f *os.File, size int64) error {
	var kind [windows.MAX_PATH + 1]uint16
	err := windows.GetVolumeInformationByHandle(windows.Handle(f.Fd()), nil, 0, nil, nil, nil, &kind[0], uint32(len(kind)))
	if err == nil && size > maxFATFileBytes && strings.HasPrefix(windows.UTF16ToString(kind[:]), "FAT") {
		return syscall.EFBIG
	}
	return nil
}

// checkOwner passes all: a folder there gets the access rights of the one around it.
func checkOwner(*os.Root, fs.FileInfo) error { return nil }

// isShared can't tell from what package os reports.
func isShared(fs.FileInfo) bool { return false }
