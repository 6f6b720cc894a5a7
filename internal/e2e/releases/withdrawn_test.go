package releases

import (
	"testing"
	"time"

	ct "baton/internal/lab/kit/clustertest"
)

// These tests wait for days, which would take minutes of CPU with the true timers.
const (
	timeScale = 3600
	day       = 24 * time.Hour / timeScale
)

// Nobody can fetch the delivery, add to it or cancel it any more.
func TestAWithdrawnSenderKeepsNoDataAliveForNobody(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		s := newStage(t, timeScale)
		id, _ := s.send("--to-link", "North", "--keep", "0")
		ct.Check(t, ct.Want("whether the relays have lots", s.lots() > 0, true))
		s.edit("revoke", id, "--to", "North")
		s.withdraw("alice")
		ct.Eventually(t, 7*day, func() error { return ct.Want("the lots on the relays", s.lots(), 0) })
	})
}

// Carol has signed for the team and is revoked, so the delivery waits for Dave too, and not only for the withdrawn Bob.
func TestAWithdrawalDeletesNothingThatATeamAwaits(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		s := newStage(t, timeScale)
		id, manifest := s.send("--to", "bob", "--to-any", "South=carol,dave", "--keep", "5s")
		ct.Receive(t, s.User("carol"), id, manifest)
		s.edit("revoke", id, "--to", "carol")
		s.withdraw("bob")
		time.Sleep(3*day + 13*day/24)
		ct.Receive(t, s.User("dave"), id, manifest)
	})
}

func TestALongKeepRunsFromTheWithdrawal(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		s := newStage(t, timeScale)
		id, _ := s.send("--to", "bob", "--keep", (5 * day).String())
		time.Sleep(2 * day)
		s.withdraw("bob")
		time.Sleep(4*day + day/2)
		ct.Check(t, ct.Want("released", s.status(id).Released, false))
	})
}

// Bob was withdrawn long ago. The three days begin only when Carol is revoked, so that her new id can be added.
func TestTheWaitForAWithdrawnRecipientBeginsWhenNobodyElseIsAwaited(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		s := newStage(t, timeScale)
		id, manifest := s.send("--to", "bob,carol", "--keep", "0")
		s.withdraw("bob")
		time.Sleep(3*day + day/3)
		s.edit("revoke", id, "--to", "carol")
		time.Sleep(day / 8)
		s.edit("add", id, "--to", "dave")
		ct.Receive(t, s.User("dave"), id, manifest)
	})
}
