package spindle

import (
	"bytes"
	"context"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Serve shows an image as the file "disk" in folder, with the timing of one of [Kinds], until that is unmounted.
func Serve(kind, image, folder string) error {
	file, err := os.OpenFile(image, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	root := &fs.Inode{}
	server, err := fs.Mount(folder, root, &fs.Options{
		MountOptions: fuse.MountOptions{
			Name: "spindle", DirectMount: true, DisableXAttrs: true, DisableSplice: true,
			MaxWrite: 1 << 20, MaxBackground: 256, ExtraCapabilities: fuse.CAP_ASYNC_DIO,
		},
		OnAdd: func(ctx context.Context) {
			disk := &diskFile{drive: startDrive(Kinds[kind], info.Size()), image: file}
			root.AddChild("disk", root.NewPersistentInode(ctx, disk, fs.StableAttr{}), false)
		},
	})
	if err == nil {
		server.Wait()
	}
	return err
}

// A diskFile has the image's bytes and the drive's timing.
type diskFile struct {
	fs.Inode
	drive *drive
	image *os.File
}

func (*diskFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES, 0
}

func (f *diskFile) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, uint64(f.drive.size)
	out.SetTimeout(time.Hour)
	return 0
}

func (f *diskFile) Read(_ context.Context, _ fs.FileHandle, p []byte, off int64) (fuse.ReadResult, syscall.Errno) {
	done := f.drive.submit(read, off, len(p))
	n, err := syscall.Pread(int(f.image.Fd()), p, off)
	<-done
	return fuse.ReadResultData(p[:max(n, 0)]), fs.ToErrno(err)
}

func (f *diskFile) Write(_ context.Context, _ fs.FileHandle, p []byte, off int64) (uint32, syscall.Errno) {
	f.drive.submit(write, off, len(p))
	if bytes.Count(p, []byte{0}) == len(p) { // zeros take no memory
		const punchHole = unix.FALLOC_FL_KEEP_SIZE | unix.FALLOC_FL_PUNCH_HOLE
		return uint32(len(p)), fs.ToErrno(syscall.Fallocate(int(f.image.Fd()), punchHole, off, int64(len(p))))
	}
	n, err := f.image.WriteAt(p, off)
	return uint32(n), fs.ToErrno(err)
}

func (f *diskFile) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	<-f.drive.submit(flush, 0, 0)
	return 0
}
