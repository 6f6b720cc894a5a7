package versions_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

// Files change and keep their sizes, so that each old one is read back as if it were the new one.
func TestAnUpdateShowsNoMoreThanItHas(t *testing.T) {
	const reels, reelBytes, piece = 4, 3 << 20, 1 << 20
	for seed, changed := range []int64{1, 2, reels} { // the last is no patch
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inStudio(t, func(s *studio) {
				random := rand.New(rand.NewPCG(uint64(seed), 4))
				ct.Check(s, os.RemoveAll(s.reel))
				ct.Check(s, os.MkdirAll(s.reel, 0o755))
				render := func(count int64) {
					for _, n := range random.Perm(reels)[:count] {
						ct.Check(s, sample.File(filepath.Join(s.reel, frame(n)), reelBytes, random.Uint64()))
					}
				}
				render(reels)
				v1, out := s.send("--to", "bob"), s.TempDir()
				s.receive(s.bob, v1.id, out)
				render(changed)
				v2 := s.send("--replaces", v1.id)
				const rate, runs, each = 100_000, 2, 5 * time.Second
				for range runs {
					var last baton.Progress
					ctx, cancel := context.WithTimeout(s.bob.Context(s.Context()), each)
					ctx, stop := baton.Observe(ctx, baton.Observer{Progress: func(p baton.Progress) { last = p }})
					_, err := ct.Client(s.T, s.bob).Receive(ctx, v2.id, baton.ReceiveOptions{Out: out, Overwrite: true, Limit: rate})
					stop()
					cancel()
					right := (reels - changed) * reelBytes
					if err == nil || last.Done > right+piece || last.Done < right-2*piece*changed {
						s.Fatalf("%d bytes were right, and a short run ended with %+v, %v", right, last, err)
					}
				}
				s.receive(s.bob, v2.id, out, "--overwrite")
			})
		})
	}
}
