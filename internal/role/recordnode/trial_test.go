package recordnode

import (
	"errors"
	"testing"

	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/lab/kit/long"
)

func TestATrialVoteUsesUpNoLimit(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d := n.offer(n.alice, 1<<20, keep)
		check(t, n.admit(d))
		seal, client := d.Seal(), n.as(n.alice)
		for range 70 {
			check(t, client.Try(t.Context(), d.ID, []signed.Message{seal, d.Certify(d.RollCall(n.relays))}, d.Attachments))
		}
		err := client.Try(t.Context(), d.ID, []signed.Message{seal, d.Certify(d.RollCall(append(n.relays[:1:1], n.bob)))}, d.Attachments)
		if short, _ := errors.AsType[record.Uncredited](err); len(short.Relays) == 0 || short.Relays[0] != n.bob.ID() {
			t.Errorf("a holder that is no relay gives %v, and names %v", err, short.Relays)
		}
		check(t, n.propose(d, seal, d.Certify(d.RollCall(n.relays))))
	})
}
