package versions_test

import (
	"errors"
	"testing"
	"time"

	"baton"
	"baton/internal/core/delivery"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/home"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
	"baton/internal/remote/quorum"
	"baton/internal/role/sender"
)

// restrictedPair sends two versions for the first three relays, of which the second borrows.
func (s *studio) restrictedPair() (v1, v2 handoff) {
	v1 = s.send("--to", "bob", "--volunteers", ct.Volunteers(s, 0, 1, 2))
	s.correct()
	return v1, s.patch(v1, v1)
}

func (s *studio) allowed(id string) int { return len(s.status(s.alice, id).Holders.Volunteers) }

func TestAWidenedCorrectionOutlastsTheRelaysOfItsEndedLender(t *testing.T) {
	for name, ending := range map[string][]string{"cancelled": {"cancel"}, "expired": {"expire", "--expires", "1s"}} {
		t.Run(name, func(t *testing.T) {
			inStudio(t, func(s *studio) {
				v1, v2 := s.restrictedPair()
				s.edit(append(ending, v1.id)...)
				time.Sleep(time.Minute)
				s.run(s.alice, []string{"widen", v2.id, "--volunteers", ct.Volunteers(s, 3, 4, 5)}, "what you cut from it may move")
				for _, relay := range s.Relays()[:3] {
					ct.Check(s, relay.Kill())
					time.Sleep(15 * time.Minute)
				}
				s.receive(s.bob, v2.id, s.TempDir())
			})
		})
	}
}

func TestLiveVersionsThatShareDataAreWidenedOnlyTogether(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, v2 := s.restrictedPair()
		more := ct.Volunteers(s, 3)
		for _, pair := range [][2]handoff{{v1, v2}, {v2, v1}} {
			ct.Fails(s, s.alice.Run(s.Context(), "widen", pair[0].id, "--volunteers", more), 2, "baton widen "+pair[0].Delivery.Short()+" "+pair[1].Delivery.Short())
		}
		equal(s, "the volunteers after the refusals", [2]int{s.allowed(v1.id), s.allowed(v2.id)}, [2]int{3, 3})
		s.edit("widen", v1.id, v2.id, "--volunteers", more)
		equal(s, "the volunteers", [2]int{s.allowed(v1.id), s.allowed(v2.id)}, [2]int{4, 4})
	})
}

func TestACorrectionBorrowsNothingThatWasWidenedWhileItBegan(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob", "--volunteers", ct.Volunteers(s, 0, 1, 2))
		s.correct()
		v2 := s.sendWith(sender.Options{
			Replaces: delivery.ID(v1.Delivery), Holders: roster.Filter(s.status(s.alice, v1.id).Holders),
			Offered: func(delivery.ID) { s.edit("widen", v1.id, "--volunteers", ct.Volunteers(s, 3)) },
		})
		equal(s, "its lender", s.status(s.alice, v2.String()).BorrowsFrom, baton.DeliveryID{})
		equal(s, "its volunteers", s.allowed(v2.String()), 3)
	})
}

// This is what a widen writes that has looked just before the loan.
func TestRecordNodesRefuseToWidenALenderBeyondItsBorrower(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, _ := s.restrictedPair()
		alice, id := ct.Must(home.Open(s.alice.Home))(s), delivery.ID(v1.Delivery)
		client := front.NewClient(alice.Key)
		defer client.Close()
		widening := signed.Sign(alice.Key, alice.Network.ID, statement.Amendment{Delivery: id, Seq: 9, Holders: roster.Filter{Volunteers: []string{"another"}}})
		err := quorum.New(alice.Network, alice.Key, client).Write(s.alice.Context(s.Context()), id, widening)
		equal(s, "it is refused", errors.Is(err, quorum.ErrRefused), true)
	})
}

func TestWidenAdvisesToLeaveOutAVersionThatHasEnded(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob", "--volunteers", ct.Volunteers(s, 0, 1, 2))
		s.correct()
		v2, more := s.patch(v1, v1), ct.Volunteers(s, 3)
		s.edit("cancel", v1.id)
		ct.Fails(s, s.alice.Run(s.Context(), "widen", v2.id, v1.id, "--volunteers", more), 1, "run the command without")
		s.edit("widen", v2.id, "--volunteers", more)
	})
}
