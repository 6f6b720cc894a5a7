package versions_test

import (
	"testing"
	"time"

	"baton"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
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
		time.Sleep(5 * time.Second)
		equal(s, "the first is released under her download", s.status(s.alice, v1.id).Released, false)
		ct.Check(s, slow.Wait().Err())
		s.awaitEmptyRelays()
	})
}

func TestACorrectionThatIsPastItsExpiryCanBeSentAgain(t *testing.T) {
	ct.Quick(t)
	console.Play(t, sixUsers, func(c console.Console) {
		flags := "--expires 20s --replaces " + sendFresh(c, "1", "--to bob").id
		v2 := c.Send("2/film", 1_000_000, flags)
		slow := c.Start("bob receive", v2, "--out ./in --limit 5kB")
		defer slow.Kill()
		time.Sleep(30 * time.Second)
		console.Equal(c, "the state under his lease", c.Status("alice", v2).State, baton.InCustody)
		again := console.Last[baton.Handoff](c, "alice send ./2/film", flags)
		console.Equal(c, "the new version", again.Version, 3)
	})
}
