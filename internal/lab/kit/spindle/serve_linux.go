package spindle

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// A Model describes a disk.
type Model struct {
	MBPerSecond float64       // of reads or writes in order
	RPM         float64       // turns a minute
	Stroke      time.Duration // the longest seek
	Flush       time.Duration // what a flush takes once the cache is empty
	Depth       int           // how many waiting reads the disk chooses from
	CacheMiB    int64         // of writes that it holds and reorders
	Log         io.Writer     // gets a line for each request: start, seconds, kind, offset, bytes; may be nil
}

// Serve mounts two files on folder: "disk", which has the image's bytes and the model's timing,
// and "stats", which counts its work. It returns when the folder is unmounted or ctx ends.
func (m Model) Serve(ctx context.Context, imagePath, folder string) error {
	image, err := os.OpenFile(imagePath, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer image.Close()
	info, err := image.Stat()
	if err != nil {
		return err
	}
	d := &drive{
		size: info.Size(), rate: m.MBPerSecond * 1e6, turn: 60 / m.RPM, stroke: m.Stroke.Seconds(), flush: m.Flush.Seconds(),
		depth: m.Depth, cache: m.CacheMiB << 20, log: m.Log,
	}
	d.start()
	root := &fs.Inode{}
	server, err := fs.Mount(folder, root, &fs.Options{
		MountOptions: fuse.MountOptions{
			Name: "spindle", DirectMount: true, DisableXAttrs: true, DisableSplice: true,
			MaxWrite: 1 << 20, MaxBackground: 256, ExtraCapabilities: fuse.CAP_ASYNC_DIO,
		},
		OnAdd: func(ctx context.Context) {
			root.AddChild("disk", root.NewPersistentInode(ctx, &diskFile{drive: d, image: image}, fs.StableAttr{}), false)
			root.AddChild("stats", root.NewPersistentInode(ctx, &statsFile{drive: d}, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		return err
	}
	ctx, unmounted := context.WithCancel(ctx)
	go func() {
		defer unmounted()
		server.Wait()
	}()
	<-ctx.Done()
	_ = syscall.Unmount(folder, syscall.MNT_DETACH) // it may be unmounted already
	return nil
}

type uncached struct{ fs.Inode }

func (*uncached) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES, 0
}

// A diskFile has the image's bytes and the drive's timing.
type diskFile struct {
	uncached
	drive *drive
	image *os.File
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
		const punchHole = 3 // FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
		return uint32(len(p)), fs.ToErrno(syscall.Fallocate(int(f.image.Fd()), punchHole, off, int64(len(p))))
	}
	n, err := f.image.WriteAt(p, off)
	return uint32(n), fs.ToErrno(err)
}

func (f *diskFile) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	<-f.drive.submit(flush, 0, 0)
	return 0
}

type statsFile struct {
	uncached
	drive *drive
}

func (f *statsFile) Read(_ context.Context, _ fs.FileHandle, _ []byte, off int64) (fuse.ReadResult, syscall.Errno) {
	if off > 0 {
		return fuse.ReadResultData(nil), 0
	}
	d := f.drive
	d.mu.Lock()
	defer d.mu.Unlock()
	return fuse.ReadResultData(fmt.Appendf(nil, "seconds %.3f busy %.3f read %d written %d seeks %d flushes %d\n",
		now(), d.busy, d.bytes[read], d.bytes[write], d.seeks, d.flushes)), 0
}
