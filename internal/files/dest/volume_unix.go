//go:build unix

package dest

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"baton/internal/files/tree"
	system "baton/internal/system/disk"
)

func (disk) space(dir string) (space, error) {
	var stat unix.Statfs_t
	err := unix.Statfs(dir, &stat)
	block := system.BlockBytes(&stat)
	// Some shares claim more than 63 bits can hold.
	capped := func(n uint64, unit int64) int64 { return int64(min(n, 1<<62/uint64(max(unit, 1)))) * unit }
	return space{
		usage:      usage{bytes: capped(stat.Bavail, block), files: capped(stat.Ffree, 1)},
		totalBytes: capped(stat.Blocks, block), totalFiles: capped(stat.Files, 1), blockBytes: block,
	}, err
}

func (disk) symlink(folder *os.Root, target, name string, _ bool) error {
	return folder.Symlink(target, name)
}

// isFileSymlink is false here, where any symlink may lead to a folder.
func isFileSymlink(fs.FileInfo) bool { return false }

func (disk) mayBeHeld(error) bool { return false }

func (disk) replace(dir *os.Root, from, to string) error { return dir.Rename(from, to) }

func (disk) renameNew(dir *os.Root, from, to string) error {
	fromFolder, err := dir.Open(filepath.Dir(from))
	if err != nil {
		return err
	}
	defer fromFolder.Close()
	toFolder, err := dir.Open(filepath.Dir(to))
	if err != nil {
		return err
	}
	defer toFolder.Close()
	err = renameExclusive(int(fromFolder.Fd()), filepath.Base(from), int(toFolder.Fd()), filepath.Base(to))
	if unsupported(err) {
		return renameIfFree(dir, from, to)
	}
	return err
}

// renameIfFree is for file systems that can't refuse to replace in the rename itself.
func renameIfFree(dir *os.Root, from, to string) error {
	if _, err := dir.Lstat(to); err == nil {
		return fs.ErrExist
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return dir.Rename(from, to)
}

// syncFile leaves flushing the drive's cache, which on macOS is a call of its
// own and slow, to syncFolder.
func (v disk) syncFile(parent tree.Parent, name string) error {
	return withFile(parent, name, tree.ReadOnly, v.syncOpen)
}

func (disk) syncOpen(f *os.File) error {
	return uninterrupted(func() error { return unix.Fsync(int(f.Fd())) })
}

func allocated(info fs.FileInfo) int64 {
	stat, _ := info.Sys().(*syscall.Stat_t)
	return stat.Blocks * 512
}

func (disk) trySize(f *os.File, size int64) error {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_FSIZE, &limit) == nil && uint64(size) > limit.Cur || !fits(f, size) {
		return unix.EFBIG
	}
	return nil
}

// uninterrupted repeats a call that a signal cut short, as happens on FUSE.
func uninterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// checkOwner fails if the folder that info describes is another user's. Some file systems
// give all files one owner, so a new file shows who this user is there.
func checkOwner(folder *os.Root, info fs.FileInfo) error {
	if ownerOf(info) == os.Geteuid() {
		return nil
	}
	name := "probe-" + rand.Text()
	probe, err := folder.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if system.Full(err) && info.Mode().Perm()&0o077 == 0 {
		return nil // a full disk must not keep a finished package from its receipt
	} else if err != nil {
		return err
	}
	mine, err := probe.Stat()
	if err := errors.Join(err, probe.Close(), folder.Remove(name)); err != nil {
		return err
	}
	if ownerOf(mine) != ownerOf(info) {
		return errors.New("it belongs to another user")
	}
	return nil
}

func ownerOf(info fs.FileInfo) int {
	stat, _ := info.Sys().(*syscall.Stat_t)
	return int(stat.Uid)
}

func groupOf(info fs.FileInfo) int {
	stat, _ := info.Sys().(*syscall.Stat_t)
	return int(stat.Gid)
}

// isShared reports whether a file has another name too.
func isShared(info fs.FileInfo) bool {
	stat, _ := info.Sys().(*syscall.Stat_t)
	return stat.Nlink > 1
}

func inodeOf(info fs.FileInfo) uint64 {
	stat, _ := info.Sys().(*syscall.Stat_t)
	return stat.Ino
}

func deviceOf(info fs.FileInfo) uint64 {
	stat, _ := info.Sys().(*syscall.Stat_t)
	return uint64(stat.Dev) //nolint:unconvert // its type differs between systems
}
