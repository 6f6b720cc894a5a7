package versions_test

import (
	"testing"
	"time"

	"baton"
	ct "baton/internal/lab/kit/clustertest"
)

func TestInGoACorrectionOutlastsPausedAndRestartedNodes(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, out := s.send("--to", "bob,carol"), s.TempDir()
		s.receive(s.bob, v1.id, out)
		s.correct()
		ct.Check(s, s.Records()[0].Pause())
		ct.Check(s, s.Records()[1].Kill())
		time.AfterFunc(20*time.Second, func() { ct.Check(s, s.Records()[1].Restart(s.Context())) })
		v2 := ct.Must(ct.Client(s.T, s.alice).Send(s.alice.Context(s.Context()), baton.SendOptions{Paths: []string{s.reel}, Replaces: v1.id}))(s)
		equal(s, "its lender", v2.BorrowsFrom, v1.Delivery)
		s.edit("cancel", v1.id)
		ct.Check(s, s.Records()[0].Resume()) // which has missed the loan
		ct.Check(s, s.Records()[2].Kill())
		time.Sleep(3 * time.Minute)
		ct.Check(s, s.Relays()[0].Pause())
		ct.Check(s, s.Relays()[1].Kill())
		s.receive(s.bob, v2.Delivery.String(), out, "--overwrite")
		s.receive(s.carol, v2.Delivery.String(), s.TempDir())
	})
}

func TestLotsThatStayOnlyForACorrectionAreRepaired(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob")
		s.correct()
		v2 := s.patch(v1, v1, "--to", "carol")
		s.edit("cancel", v1.id)
		for _, relay := range s.Relays()[:3] {
			ct.Check(s, relay.Kill())
			time.Sleep(15 * time.Minute)
		}
		ct.Eventually(s, time.Hour, func() error {
			time.Sleep(5 * time.Minute)
			return ct.Want("the verdict", s.status(s.alice, v2.id).Custody, baton.Safe)
		})
		ct.Check(s, s.Relays()[3].Kill())
		ct.Check(s, s.Relays()[4].Kill())
		s.receive(s.carol, v2.id, s.TempDir())
	})
}
