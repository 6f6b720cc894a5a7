package lotstore

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"baton/internal/system/buffer"
)

// A balkyFile fails a call with the error that waits in next, if there is one.
type balkyFile struct {
	fs.MemRegularFile
	next chan syscall.Errno
}

func (f *balkyFile) balk() syscall.Errno {
	select {
	case errno := <-f.next:
		return errno
	default:
		return 0
	}
}

func (*balkyFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (f *balkyFile) Write(ctx context.Context, h fs.FileHandle, p []byte, off int64) (uint32, syscall.Errno) {
	if errno := f.balk(); errno != 0 {
		return 0, errno
	}
	return f.MemRegularFile.Write(ctx, h, p, off)
}

func (f *balkyFile) Read(ctx context.Context, h fs.FileHandle, p []byte, off int64) (fuse.ReadResult, syscall.Errno) {
	if errno := f.balk(); errno != 0 {
		return nil, errno
	}
	return f.MemRegularFile.Read(ctx, h, p, off)
}

// A signal gives EINTR on FUSE and shares, and a disk with sectors of 16 KiB refuses a direct page with EINVAL.
func TestNeitherASignalNorALargeSectorFailsADirectCall(t *testing.T) {
	dir, root, file := t.TempDir(), &fs.Inode{}, &balkyFile{next: make(chan syscall.Errno, 2)}
	server, err := fs.Mount(dir, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMount: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild("lot", root.NewPersistentInode(ctx, file, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		t.Skip("there is no FUSE: ", err)
	}
	defer server.Unmount() //nolint:errcheck // the folder's removal reports that

	page, got := buffer.New(buffer.PageBytes), buffer.New(buffer.PageBytes)
	try := func(what string, call func(File) (int, error), errnos ...syscall.Errno) {
		fd, err := unix.Open(filepath.Join(dir, "lot"), unix.O_RDWR, 0) // Go's poller would wait for this very process
		if err != nil {
			t.Fatal(err)
		}
		f := os.NewFile(uintptr(fd), "lot")
		defer f.Close()
		for _, errno := range errnos {
			file.next <- errno
		}
		if n, err := call(bypassCache(f)); n != len(page) || err != nil || len(file.next) > 0 {
			t.Fatalf("a %s that meets %v gives %d bytes and %v", what, errnos, n, err)
		}
		if flags, _ := unix.FcntlInt(f.Fd(), unix.F_GETFL, 0); errnos[0] == unix.EINVAL && flags&unix.O_DIRECT != 0 {
			t.Errorf("after a %s that the disk refuses, the file is still direct", what)
		}
	}
	for _, errno := range []syscall.Errno{unix.EINTR, unix.EINVAL} {
		copy(page, errno.Error())
		try("write", func(f File) (int, error) { return f.WriteAt(page, 0) }, errno)
		try("read", func(f File) (int, error) { return f.ReadAt(got, 0) }, errno, errno) // a failed read is tried once more
		if !bytes.Equal(got, page) {
			t.Errorf("after %v, the file has other bytes", errno)
		}
	}
}
