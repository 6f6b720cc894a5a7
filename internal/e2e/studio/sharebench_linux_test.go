package studio

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// A farShare answers each request after a round trip, and any number side by side.
type farShare struct {
	fuse.RawFileSystem
	trip time.Duration
}

func (s farShare) Lookup(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	time.Sleep(s.trip)
	return s.RawFileSystem.Lookup(cancel, in, name, out)
}

func (s farShare) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	time.Sleep(s.trip)
	return s.RawFileSystem.GetAttr(cancel, in, out)
}

func (s farShare) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	time.Sleep(s.trip)
	return s.RawFileSystem.Open(cancel, in, out)
}

func (s farShare) Read(cancel <-chan struct{}, in *fuse.ReadIn, p []byte) (fuse.ReadResult, fuse.Status) {
	time.Sleep(s.trip)
	return s.RawFileSystem.Read(cancel, in, p)
}

// BenchmarkASendFromAShare times whole sends from a share that caches no bytes, and attributes for a second.
func BenchmarkASendFromAShare(b *testing.B) {
	c := ct.Start(b, cluster.Options{Relays: 3, Records: 4})
	for name, shape := range map[string]struct {
		files int
		bytes int64
	}{"small files": {4000, 32e6}, "frames": {40, 1e9}} {
		b.Run(name, func(b *testing.B) {
			path, want := ct.Package(b, shape.files, shape.bytes, 1)
			root := &driveNode{&fs.LoopbackNode{RootData: &fs.LoopbackRoot{Path: filepath.Dir(path)}}, &drive{}}
			dir, second := b.TempDir(), time.Second
			share := farShare{fs.NewNodeFS(root, &fs.Options{AttrTimeout: &second, EntryTimeout: &second}), time.Millisecond}
			server, err := fuse.NewServer(share, dir, &fuse.MountOptions{DirectMount: true})
			if err != nil {
				b.Skip("it needs to mount a FUSE file system:", err)
			}
			go server.Serve()
			ct.Check(b, server.WaitMount())
			defer ct.Eventually(b, stepTimeout, server.Unmount)
			var sent cluster.Transfer
			for b.Loop() {
				sent = ct.Must(c.User("alice").Send(b.Context(), filepath.Join(dir, filepath.Base(path)), "bob", "--again", "--copies", "1"))(b)
			}
			ct.Receive(b, c.User("bob"), sent.Delivery, want)
		})
	}
}
