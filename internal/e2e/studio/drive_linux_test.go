package studio

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	ct "baton/internal/lab/kit/clustertest"
)

// A drive is a FUSE file system that treats names as FAT does, keeps times to
// 2 s, and has no modes, links, locks or fallocate. It can also fail reads.
type drive struct {
	dir, backing string
	badFrom      atomic.Int64 // reads past this offset fail, unless it is 0
	failing      sync.RWMutex // they wait while it is locked
}

func mountDrive(t *testing.T) *drive {
	d := &drive{dir: t.TempDir(), backing: t.TempDir()}
	root := &driveNode{&fs.LoopbackNode{RootData: &fs.LoopbackRoot{Path: d.backing}}, d}
	server, err := fs.Mount(d.dir, root, &fs.Options{MountOptions: fuse.MountOptions{DirectMount: true, EnableLocks: true}})
	if err != nil {
		t.Skip("it needs to mount a FUSE file system:", err)
	}
	t.Cleanup(func() { ct.Eventually(t, stepTimeout, server.Unmount) })
	return d
}

type driveNode struct {
	*fs.LoopbackNode
	drive *drive
}

func (n *driveNode) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &driveNode{child.(*fs.LoopbackNode), n.drive}
}

// stored returns the name under which a new entry is kept.
func (n *driveNode) stored(name string) (string, syscall.Errno) {
	if strings.ContainsAny(name, `:\`) {
		return "", syscall.EINVAL
	}
	name = strings.TrimRight(name, ". ")
	there, err := os.ReadDir(filepath.Join(n.drive.backing, n.Path(nil)))
	for _, entry := range there {
		if strings.EqualFold(entry.Name(), name) {
			return "", syscall.EEXIST
		}
	}
	return name, fs.ToErrno(err)
}

func (n *driveNode) Mkdir(ctx context.Context, name string, mode uint32, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	name, errno := n.stored(name)
	if errno != 0 {
		return nil, errno
	}
	return n.LoopbackNode.Mkdir(ctx, name, mode, out)
}

func (n *driveNode) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	name, errno := n.stored(name)
	if errno != 0 {
		return nil, nil, 0, errno
	}
	inode, file, _, errno := n.LoopbackNode.Create(ctx, name, flags, mode, out)
	return inode, n.wrap(file), fuse.FOPEN_DIRECT_IO, errno
}

func (n *driveNode) Open(ctx context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	file, _, errno := n.LoopbackNode.Open(ctx, flags)
	return n.wrap(file), fuse.FOPEN_DIRECT_IO, errno
}

func (n *driveNode) Setattr(ctx context.Context, file fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	if _, changesMode := in.GetMode(); changesMode {
		return syscall.EPERM
	}
	in.Mtime, in.Mtimensec = in.Mtime&^1, 0
	return n.LoopbackNode.Setattr(ctx, file, in, out)
}

func (*driveNode) Symlink(context.Context, string, string, *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return nil, syscall.EPERM
}

func (*driveNode) Link(context.Context, fs.InodeEmbedder, string, *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return nil, syscall.EPERM
}

func (n *driveNode) wrap(file fs.FileHandle) fs.FileHandle {
	if file == nil {
		return nil
	}
	return &driveFile{file.(*fs.LoopbackFile), n.drive}
}

type driveFile struct {
	*fs.LoopbackFile
	drive *drive
}

func (*driveFile) PassthroughFd() (int, bool) { return 0, false }

func (*driveFile) Allocate(context.Context, uint64, uint64, uint32) syscall.Errno {
	return syscall.EOPNOTSUPP
}

func (*driveFile) Setlk(context.Context, uint64, *fuse.FileLock, uint32) syscall.Errno {
	return syscall.ENOLCK
}

func (f *driveFile) Read(ctx context.Context, p []byte, off int64) (fuse.ReadResult, syscall.Errno) {
	if bad := f.drive.badFrom.Load(); bad > 0 && off+int64(len(p)) > bad {
		f.drive.failing.RLock()
		defer f.drive.failing.RUnlock()
		return nil, syscall.EIO
	}
	return f.LoopbackFile.Read(ctx, p, off)
}
