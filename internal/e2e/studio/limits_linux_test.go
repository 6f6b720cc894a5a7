package studio

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
)

// frames writes a folder of random files whose paths have 200 bytes.
func (s scene) frames(count, bytes int) string {
	reel, content, random := s.folder(nil), make([]byte, bytes), rand.NewChaCha8([32]byte{})
	for i := range count {
		_, _ = random.Read(content)
		name := fmt.Sprintf("%07d%s.exr", i, strings.Repeat("x", 200-len("reel/0000000.exr")))
		ct.Check(s.t, os.WriteFile(filepath.Join(reel, name), content, 0o644))
	}
	return reel
}

func TestManyFilesTakeFewRequestsAndLittleMemory(t *testing.T) {
	t.Parallel()
	s := startScene(t, cluster.Options{Relays: 3, Records: 4})
	files := sized(40_000, 250_000)
	requests := map[string]*atomic.Int64{s.alice.ID: {}, s.bob.ID: {}}
	var ranges atomic.Int64 // they wait for no answer, but must not follow the files either
	ct.FrontEveryNode(t, s.Cluster, func(_ *cluster.Node, x *front.Exchange) {
		if requests[x.From.String()] != nil && x.Continues {
			ranges.Add(1)
		}
		if count := requests[x.From.String()]; count != nil && !x.Continues {
			count.Add(1)
			time.Sleep(100 * time.Millisecond)
		}
		x.Pass()
	})
	sent, got := s.deliver(s.frames(files, 1024))
	for id, run := range map[string]cluster.Result{s.alice.ID: sent.Run, s.bob.ID: got.Run} {
		count := requests[id].Load()
		t.Logf("%s of %d files: %s, %d requests, %d MiB", run.Args[1], files, run.Wall, count, run.PeakBytes>>20)
		if count > int64(files/100) || run.PeakBytes > 512<<20 {
			t.Error("want under one request for 100 files, and under 512 MiB")
		}
	}
	if t.Logf("%d further ranges", ranges.Load()); ranges.Load() > int64(files/4) {
		t.Error("want under one range for 4 files")
	}
}

func TestFewOpenFilesAreEnoughOnALargeNetwork(t *testing.T) {
	t.Parallel()
	s := startScene(t, cluster.Options{Relays: 100})
	s.alice, s.bob = under(s.alice, "-n 256"), under(s.bob, "-n 256")
	path, want := ct.Package(t, 2000, sized[int64](70<<20, 1<<30), 1)
	sent := s.send(path)
	got := ct.Receive(t, s.bob, sent.Delivery, want)
	custody := ct.Must(s.alice.Custody(t.Context(), sent.Delivery))(t)
	t.Logf("%d holders; send %s, receive %s", len(custody.Holders), sent.Run.Wall, got.Run.Wall)
	if said := sent.Run.Stderr + got.Run.Stderr; custody.MinCopies < 3 || strings.Contains(said, "open files") {
		t.Errorf("a lot has %d copies; the commands said:\n%s", custody.MinCopies, said)
	}
}
