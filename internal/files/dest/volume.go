package dest

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"baton/internal/files/tree"
	system "baton/internal/system/disk"
)

// A volume is the set of calls in which file systems differ.
type volume interface {
	tryLock(lock *flock.Flock) (bool, error)
	space(dir string) (space, error)
	isLocal(dir string) bool  // whether syncAll and direct writes are known to work
	canGuard(dir string) bool // see package guard
	timekeeping(dir string) timekeeping

	mkdir(folder *os.Root, name string, mode fs.FileMode) error
	openFile(folder *os.Root, name string, flag int, mode fs.FileMode) (*os.File, error)
	symlink(folder *os.Root, target, name string, toFolder bool) error
	chmod(folder *os.Root, name string, mode fs.FileMode) error
	chtimes(folder *os.Root, name string, modTime time.Time) error
	replace(dir *os.Root, from, to string) error
	renameNew(dir *os.Root, from, to string) error // fails if to exists
	mayBeHeld(renameErr error) bool                // whether a rename may have failed only because some program has a file open

	trySize(f *os.File, size int64) error // fails with EFBIG if f could never be this long
	resize(f *os.File, size int64) error
	reserve(f *os.File, size int64) error
	write(f *os.File, p []byte, off int64) error

	writesBack(dir string) bool                               // whether writeBack does anything
	writeBack(f *os.File, off, length int64, wait bool) error // makes nothing durable, but with wait may report a failed write

	// What syncFile wrote is durable after a later syncFolder.
	syncFile(parent tree.Parent, name string) error
	syncOpen(f *os.File) error // as syncFile
	syncFolder(parent tree.Parent, name string) error
	syncAll(f *os.File) error       // f's whole file system
	syncAllReports(dir string) bool // whether syncAll is known to report the writes that failed since f was opened
	newPinner() (pinner, error)
	unwrittenBytes() int64 // the most that syncAll would have to write; 0 if unknown
}

// space is what a file system has free, and has in all. A total is 0 if unknown.
type space struct {
	usage
	totalBytes, totalFiles, blockBytes int64
}

// disk is the volume that the operating system provides.
type disk struct{}

func (disk) tryLock(lock *flock.Flock) (bool, error) { return lock.TryLock() }

func (disk) mkdir(folder *os.Root, name string, mode fs.FileMode) error {
	return folder.Mkdir(name, mode)
}

func (disk) openFile(folder *os.Root, name string, flag int, mode fs.FileMode) (*os.File, error) {
	return tree.OpenFile(folder, name, flag, mode)
}

func (disk) chmod(folder *os.Root, name string, mode fs.FileMode) error {
	return folder.Chmod(name, mode)
}

// chtimes sets the access time too, or libfuse 2 would ignore the call.
func (disk) chtimes(folder *os.Root, name string, modTime time.Time) error {
	return folder.Chtimes(name, time.Now(), modTime)
}

func (disk) resize(f *os.File, size int64) error { return f.Truncate(size) }

func (disk) write(f *os.File, p []byte, off int64) error {
	_, err := f.WriteAt(p, off)
	return err
}

func (disk) syncFolder(parent tree.Parent, name string) error {
	return withFile(parent, name, tree.ReadOnly, system.SyncFolder)
}

// unsupported reports whether err says that the file system lacks a feature.
func unsupported(err error) bool {
	return errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.ENOLCK)
}

// withFile opens a file for the length of use.
func withFile(parent tree.Parent, name string, flag int, use func(*os.File) error) error {
	f, err := tree.OpenFile(parent, name, flag, 0)
	if err != nil {
		return err
	}
	if err := use(f); err != nil {
		_ = f.Close()
		return err
	}
	return f.Close()
}
