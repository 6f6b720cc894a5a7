package receiving

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	ct "baton/internal/lab/kit/clustertest"
)

// A share is a folder that stops answering at the first call of some kind.
type share struct {
	fuse.RawFileSystem
	hangsAt string
	hung    atomic.Bool
	answer  chan struct{}
	loses   atomic.Bool // its next large write fails unreported
}

func (s *share) await(call string) {
	if call == s.hangsAt {
		s.hung.Store(true)
	}
	if s.hung.Load() {
		<-s.answer
	}
}

// Create keeps the kernel from writing past the share.
func (s *share) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	defer func() { out.OpenFlags &^= fuse.FOPEN_PASSTHROUGH }()
	return s.RawFileSystem.Create(cancel, in, name, out)
}

func (s *share) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	defer func() { out.OpenFlags &^= fuse.FOPEN_PASSTHROUGH }()
	return s.RawFileSystem.Open(cancel, in, out)
}

func (s *share) Writev(cancel <-chan struct{}, in *fuse.WriteIn, data [][]byte) (uint32, fuse.Status) {
	if in.Offset > 1e6 {
		s.await("write")
	}
	if in.Size > 1000 && s.loses.CompareAndSwap(true, false) {
		data = [][]byte{make([]byte, in.Size)}
	}
	return s.RawFileSystem.Writev(cancel, in, data)
}

func (s *share) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	s.await("sync")
	return s.RawFileSystem.Fsync(cancel, in)
}

func (s *share) StatFs(cancel <-chan struct{}, in *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	s.await("")
	return s.RawFileSystem.StatFs(cancel, in, out)
}

func mountShare(t *testing.T, hangsAt string) (*share, string) {
	dir, options := t.TempDir(), &fs.Options{MountOptions: fuse.MountOptions{DirectMount: true}}
	s := &share{RawFileSystem: fs.NewNodeFS(ct.Must(fs.NewLoopbackRoot(t.TempDir()))(t), options), hangsAt: hangsAt, answer: make(chan struct{})}
	server, err := fuse.NewServer(s, dir, &options.MountOptions)
	if err != nil {
		t.Skip("it needs to mount a FUSE file system:", err)
	}
	go server.Serve()
	ct.Check(t, server.WaitMount())
	t.Cleanup(func() { ct.Eventually(t, stepTimeout, server.Unmount) })
	return s, dir
}

func TestAReceiveEndsThoughItsShareHangs(t *testing.T) {
	s := newScene(t)
	for _, call := range []string{"write", "sync"} {
		for code, timeout := range map[int]string{75: "10s", 130: "0"} {
			s.play(fmt.Sprint(call, code), func(s scene) {
				source, want := ct.Package(s, 0, 8e6, 1)
				id := s.send(source)
				share, out := mountShare(s.T, call)
				running := s.start(s.bob, "receive", id, "--out", out, "--timeout", timeout)
				func() {
					defer close(share.answer) // the kernel ends no process that waits for this share
					for !share.hung.Load() {
						select {
						case <-running.Done():
							s.Fatal("it ended before a call hung:", running.Stderr())
						case <-time.After(10 * time.Millisecond):
						}
					}
					if code == 130 {
						ct.Check(s, running.Signal(syscall.SIGTERM))
					}
					ct.Eventually(s, stepTimeout/2, func() error {
						said := running.Stderr()
						return ct.Want("it has given up", strings.Contains(said, "baton: interrupted") || strings.Contains(said, "hint: check their drive"), true)
					})
				}()
				ct.Fails(s, running.Wait(), code, out+" do not answer")
				ct.Receive(s, s.bob, id, want)
			})
		}
	}
}

func TestAWriteThatAShareLosesWithNoErrorIsMended(t *testing.T) {
	s := newScene(t)
	source, want := ct.Package(t, 3, 3e6, 1)
	id := s.send(source)
	share, out := mountShare(t, "no call")
	share.loses.Store(true)
	ct.Fails(t, s.receive(id, out), 0, "the disk loses what is written")
	ct.Check(t, want.Check(filepath.Join(out, filepath.Base(source))))
}
