package versions_test

import (
	"context"
	"testing"
	"time"

	"baton"
	ct "baton/internal/lab/kit/clustertest"
)

func TestALaterVersionClearsAwayAStoppedDownloadWhosePlaceItTakes(t *testing.T) {
	ct.Quick(t)
	inStudio(t, func(s *studio) {
		bob, out, elsewhere := ct.Client(s.T, s.bob), s.TempDir(), s.TempDir()
		v1 := s.send("--to", "bob,carol")
		for _, folder := range []string{out, elsewhere} {
			ctx, stop := context.WithTimeout(s.bob.Context(s.Context()), 15*time.Second)
			_, err := bob.Receive(ctx, v1.id, baton.ReceiveOptions{Out: folder, Limit: 100e3})
			stop()
			equal(s, "the download was stopped halfway", err != nil && bob.HasPartial(v1.Delivery, folder), true)
		}
		s.correct()
		v2 := s.send("--replaces", v1.id)
		s.run(s.bob, []string{"receive", v2.id, "--out", out, "--only", frame(1)})
		equal(s, "it stays beside a part", bob.HasPartial(v1.Delivery, out), true)
		s.receive(s.bob, v2.id, out)
		equal(s, "it stays beside the whole", bob.HasPartial(v1.Delivery, out), false)
		equal(s, "it stays in another folder", bob.HasPartial(v1.Delivery, elsewhere), true)
	})
}
