package versions_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// sendSlowly begins a send, and returns once that has read all its files, long before its upload ends.
func (s *studio) sendSlowly(flags ...string) (id string, finish func() cluster.Result) {
	sending := s.alice.Start(s.Context(), append([]string{"send", s.reel, "--limit", "20kB"}, flags...)...)
	id = s.awaitUpload()
	time.Sleep(5 * time.Second)
	return id, sending.Wait
}

func TestALossOfBorrowedLotsDuringTheUploadIsFoundBeforeTheHandoff(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob")
		s.correct()
		first, finish := s.sendSlowly("--replaces", v1.id)
		s.loseLots(v1.id)
		ct.Check(s, finish().Err())
		equal(s, "the first try", s.status(s.alice, first).State, baton.Cancelled)
		s.receive(s.bob, s.status(s.alice, v1.id).ReplacedBy.String(), s.TempDir())
	})
}

func TestAFolderThatGrowsAfterItsLastReadIsNotHandedOff(t *testing.T) {
	inStudio(t, func(s *studio) {
		id, finish := s.sendSlowly("--to", "bob")
		s.render(frame(frames))
		ct.Fails(s, finish(), 5, "the source changed")
		equal(s, "its state", s.status(s.alice, id).State, baton.Cancelled)
	})
}

func TestAFileThatIsOnlyTouchedAfterItsLastReadIsHandedOff(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob")
		s.correct()
		id, finish := s.sendSlowly("--replaces", v1.id)
		ct.Check(s, os.Chtimes(filepath.Join(s.reel, frame(12)), time.Time{}, time.Unix(1e9, 0)))
		ct.Check(s, finish().Err())
		s.receive(s.bob, id, s.TempDir())
	})
}

func TestRerunsShareTheWaitForBorrowedLots(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.sendInNarrowStripes().String()
		s.render(frame(5))
		first := s.stopPatch(v1)
		s.keepRelaysApart()
		s.removeLot(v1+"-7-*.lot", 2)
		ct.Fails(s, s.alice.Run(s.Context(), "send", s.reel, "--replaces", v1, "--timeout", "12m"), 75, "lack a copy")
		v2 := s.send("--replaces", v1, "--timeout", "12m")
		equal(s, "the first try", s.status(s.alice, first).State, baton.Cancelled)
		s.receive(s.bob, v2.id, s.TempDir())
	})
}

func TestBorrowedLotsNeedOnlyTheCopiesThatTheBorrowerAsksFor(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob", "--copies", "4", "--volunteers", ct.Volunteers(s, 0, 1, 2, 3))
		s.correct()
		v2 := s.patch(v1, v1, "--copies", "3")
		ct.Check(s, s.Relays()[0].Kill())
		time.Sleep(15 * time.Minute)
		equal(s, "the verdict", s.status(s.alice, v2.id).Custody, baton.Safe)
		equal(s, "what a rerun reports", s.send("--replaces", v1.id, "--copies", "3").id, v2.id)
		s.render(frame(5))
		s.patch(v2, v1)
	})
}

func TestLotsThatAreLostDuringTheWaitForALenderAreReplacedBeforeTheCertificate(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.sendInNarrowStripes().String()
		s.render(frame(5))
		v2 := s.stopPatch(v1)
		s.keepRelaysApart()
		s.removeLot(v1+"-7-*.lot", 2)
		sending := s.alice.Start(s.Context(), "send", s.reel, "--replaces", v1, "--limit", "20kB")
		time.Sleep(5 * time.Minute)
		equal(s, "its state during the wait", s.status(s.alice, v2).State, baton.Uploading)
		for _, relay := range s.Relays() {
			ct.Check(s, relay.Kill())
			for _, file := range relay.Files(v2 + "-*") {
				ct.Check(s, os.Remove(file))
			}
			relay.Host.SetFirewall(nil)
			ct.Check(s, relay.Restart(s.Context()))
		}
		ct.Eventually(s, 10*time.Minute, func() error {
			return ct.Want("it is certified", s.recordOf(s.status(s.alice, v2).Delivery).Certificate != nil, true)
		})
		sending.Kill()
		s.receive(s.bob, v2, s.TempDir(), "--timeout", "1m")
	})
}
