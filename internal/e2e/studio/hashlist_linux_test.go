package studio

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cespare/xxhash/v2"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

const reelBytes = 30 << 20

// reelOn returns the path of a folder on the drive, and the hashes of its files.
func reelOn(t *testing.T, d *drive) (string, map[string]string) {
	hashes := map[string]string{}
	ct.Check(t, os.Mkdir(filepath.Join(d.backing, "reel"), 0o700))
	for name, size := range map[string]int64{"a": reelBytes - 5000, "b": 0, "c": 5000} {
		path := filepath.Join(d.backing, "reel", name)
		ct.Check(t, sample.File(path, size, 1))
		hashes[name] = fmt.Sprintf("%016x", xxhash.Sum64(ct.Must(os.ReadFile(path))(t)))
	}
	return filepath.Join(d.dir, "reel"), hashes
}

func TestAResumedSendWritesTheSameHashList(t *testing.T) {
	for name, first := range map[string][]string{"begun with one": {"--mhl"}, "begun without": nil} {
		t.Run(name, func(t *testing.T) {
			s, drive, list := newScene(t), mountDrive(t), filepath.Join(t.TempDir(), "reel.mhl")
			path, hashes := reelOn(t, drive)
			if first != nil {
				first = append(first, list)
			}
			drive.badFrom.Store(reelBytes / 2)
			drive.failing.Lock() // until the offer is on record
			fail := sync.OnceFunc(drive.failing.Unlock)
			defer fail()
			running := s.alice.Start(t.Context(), append(line("send", path, "--to", "bob", "--keep", "1h"), first...)...)
			ct.Eventually(t, stepTimeout, func() error { return ct.Want("the deliveries", len(ct.Must(s.alice.Sent(t.Context()))(t)), 1) })
			fail()
			ct.Fails(t, running.Wait(), 5, "input/output error")
			drive.badFrom.Store(0)
			s.send(path, "--mhl", list)
			wantHashes(t, list, hashes)
		})
	}
}
