//go:build unix

package dest

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"baton/internal/mech/tree"
)

func (disk) space(dir string) (space, error) {
	var stat unix.Statfs_t
	err := unix.Statfs(dir, &stat)
	block := int64(stat.Bsize) //nolint:unconvert // its type differs between systems
	// Some shares claim more than 63 bits can hold.
	capped := func(n uint64, unit int64) int64 { return int64(min(n, 1<<62/uint64(max(unit, 1)))) * unit }
	return space{
		usage:      usage{bytes: capped(stat.Bavail, block), files: capped(stat.Ffree, 1)},
		totalBytes: capped(stat.Blocks, block), totalFiles: capped(stat.Files, 1), blockBytes: block,
	}, err
}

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

// syncFile leaves flushing the drive's cache, which on macOS is a call of its
// own and slow, to syncFolder.
func (disk) syncFile(path string) error {
	return withFile(path, tree.ReadOnly, func(f *os.File) error { return unix.Fsync(int(f.Fd())) })
}

func (disk) syncFolder(path string) error {
	if err := withFile(path, tree.ReadOnly, (*os.File).Sync); !unsupported(err) {
		return err
	}
	return nil
}

func allocated(info fs.FileInfo) int64 {
	stat, _ := info.Sys().(*syscall.Stat_t)
	return stat.Blocks * 512
}

func isFull(err error) bool     { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }
func isTooLarge(err error) bool { return errors.Is(err, unix.EFBIG) }
