package dest

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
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

// symlink converts slashes to backslashes, since Windows can't follow slashes in a symlink and [os.Root.Symlink]
// keeps them. That call also makes a file symlink unless it finds a folder below the symlink's own folder.
func (disk) symlink(folder *os.Root, target, name string, toFolder bool) error {
	const allowUnprivileged = 0x2 // SYMBOLIC_LINK_FLAG_ALLOW_UNPRIVILEGED_CREATE, for Developer Mode
	if target = filepath.FromSlash(target); !toFolder {
		return folder.Symlink(target, name)
	}
	from, fromErr := windows.UTF16PtrFromString(filepath.Join(folder.Name(), name))
	to, toErr := windows.UTF16PtrFromString(target)
	if err := errors.Join(fromErr, toErr); err != nil {
		return err
	}
	return windows.CreateSymbolicLink(from, to, windows.SYMBOLIC_LINK_FLAG_DIRECTORY|allowUnprivileged)
}

// isFileSymlink reports whether a symlink is of the kind that can't lead to a folder.
func isFileSymlink(info fs.FileInfo) bool {
	data, _ := info.Sys().(*syscall.Win32FileAttributeData)
	return data.FileAttributes&windows.FILE_ATTRIBUTE_DIRECTORY == 0
}

// mayBeHeld can't tell an open file below a folder from a lack of rights: both deny access.
func (disk) mayBeHeld(err error) bool {
	return errors.Is(err, windows.ERROR_SHARING_VIOLATION) || errors.Is(err, windows.ERROR_ACCESS_DENIED)
}

// replace lifts the read-only attribute of the file in the way, which Windows would not replace.
func (disk) replace(dir *os.Root, from, to string) error {
	old, err := dir.Lstat(to)
	if err != nil || !old.Mode().IsRegular() || old.Mode()&0o200 != 0 || dir.Chmod(to, old.Mode()|0o200) != nil {
		return dir.Rename(from, to)
	}
	if err = dir.Rename(from, to); err != nil {
		_ = dir.Chmod(to, old.Mode())
	}
	return err
}

// renameNew goes by paths, since [os.Root.Rename] always replaces. So it first checks that neither leads out of dir.
func (disk) renameNew(dir *os.Root, from, to string) error {
	var paths [2]*uint16
	for i, name := range []string{from, to} {
		_, err := dir.Stat(filepath.Dir(name))
		if err == nil {
			paths[i], err = windows.UTF16PtrFromString(filepath.Join(dir.Name(), name))
		}
		if err != nil {
			return err
		}
	}
	return windows.MoveFile(paths[0], paths[1])
}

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

func (disk) trySize(f *os.File, size int64) error {
	var kind [windows.MAX_PATH + 1]uint16
	err := windows.GetVolumeInformationByHandle(windows.Handle(f.Fd()), nil, 0, nil, nil, nil, &kind[0], uint32(len(kind)))
	if err == nil && size > maxFATFileBytes && strings.HasPrefix(windows.UTF16ToString(kind[:]), "FAT") {
		return syscall.EFBIG
	}
	return nil
}

// checkOwner accepts any folder: a folder there gets the access rights of the one around it.
func checkOwner(*os.Root, fs.FileInfo) error { return nil }

// isShared can't tell from what package os reports.
func isShared(fs.FileInfo) bool { return false }

// groupOf knows no group. A file that is moved here takes its own permissions along.
func groupOf(fs.FileInfo) int { return -1 }

func inodeOf(fs.FileInfo) uint64 { return 0 }

// deviceOf need not tell drives apart here, where a mounted folder counts as a symlink.
func deviceOf(fs.FileInfo) uint64 { return 0 }

// driveOf returns the name of the file system under dir, and whether it is a share. The name is "" if that is not known.
func driveOf(dir string) (kind string, remote bool) {
	const remoteProtocolInfo = 13 // FileRemoteProtocolInfo, which only a share answers
	f, err := os.Open(dir)
	if err != nil {
		return "", false
	}
	defer f.Close()
	var name, root [windows.MAX_PATH + 1]uint16
	var protocol [256]byte
	_ = windows.GetVolumeInformationByHandle(windows.Handle(f.Fd()), nil, 0, nil, nil, nil, &name[0], uint32(len(name)))
	path, err := windows.UTF16PtrFromString(dir)
	remote = err != nil || windows.GetVolumePathName(path, &root[0], uint32(len(root))) != nil || windows.GetDriveType(&root[0]) == windows.DRIVE_REMOTE ||
		windows.GetFileInformationByHandleEx(windows.Handle(f.Fd()), remoteProtocolInfo, &protocol[0], uint32(len(protocol))) == nil
	return windows.UTF16ToString(name[:]), remote
}

// isOwnDrive reports whether only this Windows writes to the file system under dir. Cloud drives pose as FAT32.
func isOwnDrive(dir string) bool {
	kind, remote := driveOf(dir)
	return !remote && (kind == "NTFS" || kind == "ReFS" || kind == "exFAT")
}

// timekeeping probes only shares, where no guard can take the place of the times.
func (disk) timekeeping(dir string) timekeeping {
	if _, remote := driveOf(dir); remote {
		return unknownTimes
	}
	return someTimes
}

// canGuard leaves out shares, where a program on the server may ignore the sharing mode.
func (disk) canGuard(dir string) bool { return isOwnDrive(dir) }
