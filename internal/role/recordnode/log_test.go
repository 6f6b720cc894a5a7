package recordnode

import (
	"testing"
	"time"

	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/role/account"
)

func TestTheLogHasTheKeyBeforeTheReceiptBehindALateDatedEdit(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d := n.handOff(keep, n.bob)
		naming := must(signed.Decode[statement.Recipients](d.Name(n.carol)))(t)
		naming.Time = time.Now().Add(time.Hour).UnixMilli()
		check(t, n.propose(d, n.Sign(n.alice.Key, naming)))
		collected := n.Sign(n.carol.Key, statement.Collected{Delivery: d.ID, Time: time.Now().UnixMilli()})
		check(t, n.as(n.carol).Write(t.Context(), d.ID, collected, d.Complete(n.carol)))
		log := must(account.Viewer{}.Past(n.read(d), nil))(t).Actions
		if end := log[len(log)-2:]; end[0].Kind != account.Collected || end[1].Kind != account.Signed {
			t.Errorf("the log ends with %s and %s", end[0].Kind, end[1].Kind)
		}
	})
}

func TestTheLogHasALateDatedKeyBeforeItsReceipt(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d := n.handOff(keep, n.bob)
		collected := n.Sign(n.bob.Key, statement.Collected{Delivery: d.ID, Time: time.Now().Add(time.Hour).UnixMilli()})
		check(t, n.as(n.bob).Write(t.Context(), d.ID, collected, d.Complete(n.bob)))
		log := must(account.Viewer{}.Past(n.read(d), nil))(t).Actions
		if end := log[len(log)-2:]; end[0].Kind != account.Collected || end[1].Kind != account.Signed || time.Until(end[1].Order) > time.Minute {
			t.Errorf("the log ends with %s, and %s at %s", end[0].Kind, end[1].Kind, end[1].Order)
		}
	})
}
