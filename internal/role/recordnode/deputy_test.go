package recordnode

import (
	"testing"
	"time"

	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/system/progress"
)

func TestARemovedDeputyHasNoEditLeftToShow(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d, dora, erin := n.handOff(keep, n.bob), n.User("dora", 0), n.User("erin", 0)
		depute := func(at int64, removed bool) {
			check(t, n.as(n.alice).Depute(t.Context(), statement.Deputation{Deputy: dora.ID(), Time: at, Removed: removed, Member: n.alice.Membership}))
			time.Sleep(time.Second) // for the node that is not in the quorum
		}
		check(t, n.as(dora).Join(t.Context(), dora.Membership))
		time.Sleep(time.Second)
		depute(1, false)
		check(t, n.propose(d, d.Appoint(dora)))
		d.As(dora, func() (none signed.Message) { // she saves the votes for later
			n.interrupted(d, d.Name(erin))
			n.interrupted(d, d.Revoke(n.bob))
			return none
		})

		restore := n.snapshot(0)
		depute(2, true)
		editor := n.editor()
		editor.Progress = progress.New(func(warning string) { t.Log(warning) })
		settled := must(editor.Settle(t.Context(), d.ID, dora.ID()))(t)
		added, _ := settled.Line(erin.ID())
		revoked, _ := settled.Line(n.bob.ID())
		if added.AddedBy != dora.ID() || revoked.RevokedBy != dora.ID() {
			t.Errorf("edits with a quorum's votes are still to come: %+v", settled.Recipients)
		}

		n.stop(0)
		restore()
		n.start(0)
		depute(1, false) // an old word that comes again
		cancel := wire.VoteRequest{Delivery: d.ID, Proposals: []signed.Message{d.CancelAs(dora)}}
		for i := range n.nodes {
			if _, err := call(n, dora.Key, i, wire.RecordVote, cancel); !wire.Forbidden.Has(err) {
				t.Errorf("node %d, asked by her: %v", i, err)
			}
			if _, err := call(n, n.Nodes[4], i, wire.RecordVote, cancel); !wire.Forbidden.Has(err) {
				t.Errorf("node %d, asked by another node: %v", i, err)
			}
		}
		if state := n.read(d).State; state != record.InCustody {
			t.Errorf("the delivery is %s", state)
		}
	})
}
