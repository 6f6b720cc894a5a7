package versions_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

// Every piece has both new and borrowed bytes. What waits in the scratch file takes room, and is lost by a stop.
func TestFewPiecesOfACorrectionWaitForTheirOtherPart(t *testing.T) {
	inStudio(t, func(s *studio) {
		const size = 20 << 20
		path, out := filepath.Join(s.reel, movie), s.TempDir()
		ct.Check(s, sample.File(path, size, 1))
		v1, data := s.send("--to", "bob", "--copies", "1"), ct.Must(os.ReadFile(path))(s)
		for at := 0; at < size; at += 350_000 {
			data[at] ^= 255
		}
		s.write(path, "a longer header"+string(data))
		v2 := s.send("--replaces", v1.id)
		running, most := s.bob.Start(s.Context(), "receive", v2.id, "--out", out, "--limit", "2MB"), int64(0)
		for ended := false; !ended; {
			select {
			case <-running.Done():
				ended = true
			case <-time.After(100 * time.Millisecond):
			}
			for _, scratch := range ct.Must(filepath.Glob(filepath.Join(out, ".baton-*", "parts")))(s) {
				if info, err := os.Stat(scratch); err == nil {
					most = max(most, info.Size())
				}
			}
		}
		ct.Check(s, running.Wait().Err())
		if most == 0 || most > size/4 {
			s.Errorf("the scratch file grew to %d bytes", most)
		}
		s.receive(s.bob, v2.id, out)
	})
}

func TestChangesOnlyInAHomeThatLacksTheEarlierListPointsToCheck(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, out := s.send("--to", "bob"), s.TempDir()
		mine := s.receive(s.bob, v1.id, out).Path
		ct.Check(s, os.RemoveAll(filepath.Join(s.bob.Home, "work", "received")))
		s.correct()
		v2 := s.send("--replaces", v1.id, "--changes-only")
		ct.Fails(s, s.bob.Run(s.Context(), "receive", v2.id, "--out", out, "--overwrite"), 5, "baton check "+v1.id[:12])
		s.run(s.bob, []string{"check", v1.id, mine})
		s.receive(s.bob, v2.id, out, "--overwrite")
	})
}
