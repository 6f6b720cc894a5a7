package studio

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// An oddFile is a file of zeros on a share. It may misstate its size, and stop answering.
type oddFile struct {
	fs.Inode
	size, length int64
	hangsAt      int64 // reads of this byte wait for answer, unless it is 0
	answer       chan struct{}
	slowScan     atomic.Bool // the list of its attributes, which only a scan asks for, waits for answer
	hung         atomic.Bool
}

func (*oddFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (f *oddFile) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o644, uint64(f.size)
	return 0
}

func (f *oddFile) Listxattr(context.Context, []byte) (uint32, syscall.Errno) {
	if f.slowScan.Load() {
		<-f.answer
	}
	return 0, 0
}

func (f *oddFile) Read(_ context.Context, _ fs.FileHandle, p []byte, off int64) (fuse.ReadResult, syscall.Errno) {
	if f.hangsAt > 0 && off <= f.hangsAt && f.hangsAt < off+int64(len(p)) {
		f.hung.Store(true)
		<-f.answer
	}
	return fuse.ReadResultData(make([]byte, max(0, min(int64(len(p)), f.length-off)))), 0
}

// mount returns the path of f, in a folder that holds nothing else.
func (f *oddFile) mount(t *testing.T) string {
	dir, root := t.TempDir(), &fs.Inode{}
	server, err := fs.Mount(dir, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMount: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild("script.gdoc", root.NewPersistentInode(ctx, f, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		t.Skip("it needs to mount a FUSE file system:", err)
	}
	t.Cleanup(func() { ct.Eventually(t, stepTimeout, server.Unmount) })
	return filepath.Join(dir, "script.gdoc")
}

func TestAFileThatIsLongerThanItsSizeIsRefused(t *testing.T) {
	s := newScene(t)
	for _, size := range []int64{0, 1000} {
		path := (&oddFile{size: size, length: 40_000}).mount(t)
		ct.Fails(t, s.try(s.alice, "send", path, "--to", "bob"), 5, "script.gdoc", "more than its size")
		ct.Fails(t, s.try(s.alice, "send", filepath.Dir(path), "--to", "bob"), 5, "script.gdoc", "more than its size")
	}
}

func TestASendEndsThoughItsShareHangs(t *testing.T) {
	s := newScene(t)
	for code, timeout := range ct.InOrder(map[int]string{75: "2s", 130: "0"}) {
		file := &oddFile{size: 20e6, length: 20e6, hangsAt: 10e6, answer: make(chan struct{})}
		path := file.mount(t)
		running := s.alice.Start(t.Context(), "send", path, "--to", "bob", "--keep", "1h", "--timeout", timeout)
		func() {
			defer close(file.answer) // the kernel ends no process that waits for this share
			ct.Eventually(t, stepTimeout, func() error { return ct.Want("a read hangs", file.hung.Load(), true) })
			if code == 130 {
				ct.Check(t, running.Signal(syscall.SIGTERM))
			}
			ct.Eventually(t, stepTimeout/4, func() error {
				if said := running.Stderr(); !strings.Contains(said, "baton: interrupted") && !strings.Contains(said, "hint: check their drive or share") {
					return errors.New("it has not given up: " + said)
				}
				return nil
			})
		}()
		ct.Fails(t, running.Wait(), code, path+" do not answer")
		s.send(path)
	}
}

func TestAResumedUploadGoesOnDuringASlowScan(t *testing.T) {
	s := newScene(t)
	file := &oddFile{size: 160e6, length: 160e6, answer: make(chan struct{})} // of more rows than a send reads ahead
	send := line("--json", "send", file.mount(t), s.file("notes", "take one"), "--name", "reel", "--to", "bob", "--keep", "1h")
	first, begun := s.sending(send[2], send[3:6]...)
	ct.Eventually(t, stepTimeout, func() error {
		kept, _ := filepath.Glob(filepath.Join(s.alice.Home, "work/received", begun, "listing.1"))
		return ct.Want("the listing is kept", len(kept), 1)
	})
	first.Kill()
	file.slowScan.Store(true)
	second := s.alice.Start(t.Context(), send...)
	func() {
		defer close(file.answer)
		ct.Eventually(t, stepTimeout, func() error { return ct.Want("a lot is whole", len(s.Relays()[0].SignedLots()) > 0, true) })
		s.wantDelivery(begun, "uploading")
	}()
	ct.Check(t, ct.Want("the delivery", ct.Must(cluster.Last[cluster.Transfer](second.Wait()))(t).Delivery, begun))
	got := ct.Must(s.bob.Receive(t.Context(), begun, t.TempDir()))(t)
	notes, zeros := ct.Must(os.ReadFile(filepath.Join(got.Path, "notes")))(t), ct.Must(os.ReadFile(filepath.Join(got.Path, "script.gdoc")))(t)
	ct.Check(t, errors.Join(ct.Want("the notes", string(notes), "take one"), ct.Want("the zeros", int64(bytes.Count(zeros, []byte{0})), file.size)))
}
