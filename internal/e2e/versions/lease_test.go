package versions_test

import (
	"testing"
	"time"

	ct "baton/internal/lab/kit/clustertest"
)

// The first version is cancelled, and a teammate signs for the second, while Carol still needs the lots of both.
func TestALeaseOnAVersionHoldsWhatItBorrows(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to-any", "South=bob,carol", "--keep", "0")
		s.correct()
		v2 := s.patch(v1, v1)
		s.edit("cancel", v1.id)
		slow := s.carol.Start(s.Context(), "receive", v2.id, "--out", s.TempDir(), "--limit", "20kB")
		time.Sleep(10 * time.Second)
		s.receive(s.bob, v2.id, s.TempDir())
		ct.Check(s, slow.Wait().Err())
		equal(s, "the first is released at her receipt", s.status(s.alice, v1.id).Released, false)
		s.awaitEmptyRelays()
	})
}
