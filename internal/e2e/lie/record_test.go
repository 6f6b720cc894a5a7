package lie

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// f record nodes turn liars after one delivery's handoff, and before another's offer.
func TestLyingRecordNodes(t *testing.T) {
	for _, c := range []struct {
		lie           string
		nodes, faulty int
	}{{"none", 5, 1}, {"stale", 5, 1}, {"withhold", 5, 1}, {"two-faced", 5, 1}, {"babble", 5, 1}, {"stale", 7, 2}, {"two-faced", 7, 2}} {
		t.Run(fmt.Sprintf("%s-%d-of-%d", c.lie, c.faulty, c.nodes), func(t *testing.T) {
			s := newScene(t, cluster.Options{Relays: 4, Records: c.nodes})
			before := s.send("before the lie")
			s.corrupt(c.lie, s.Records()[:c.faulty]...)
			during := s.send("among liars")
			for _, p := range []parcel{before, during} {
				ct.Check(t, p.held(s.Relays(), copies))
				p.shows("in_custody", "waiting")
				p.receive("among liars", "bob")
				p.shows("in_custody", "complete")
			}
			inbox := ct.Must(s.User("carol").Inbox(t.Context()))(t)
			ct.Check(t, ct.Want("the length of carol's inbox", len(inbox), 2))

			// The relays' rosters still follow the truth, and nothing was released early.
			ct.Check(t, s.Fullest(1)[0].Kill())
			during.awaitRepair(cluster.Live(s.Relays()))
			during.receive("after the repair", "carol")
			during.shows("delivered", "complete")
			start := time.Now()
			ct.Eventually(t, stepTimeout, func() error { return ct.Want("the lots left", len(during.holders(cluster.Live(s.Relays()))), 0) })
			t.Logf("release: %.1f s", time.Since(start).Seconds())
			before.awaitRepair(cluster.Live(s.Relays()))
		})
	}
}

// shows checks the record as a quorum gives it, and through every node. A liar
// may fail to answer, but no answer is an older one.
func (p parcel) shows(state, bob string) {
	p.t.Helper()
	check := func(status cluster.Status) {
		p.t.Helper()
		ct.Check(p.t, errors.Join(ct.Want("the state", status.State, state), ct.Want("bob's state", status.Of(p.User("bob")), bob)))
	}
	for _, reader := range []string{"alice", "bob"} {
		check(ct.Must(p.User(reader).Status(p.t.Context(), p.id))(p.t))
	}
	carols := ct.Must(p.User("carol").Status(p.t.Context(), p.id))(p.t)
	ct.Check(p.t, errors.Join(ct.Want("the state for carol", carols.State, state), ct.Want("bob's state for carol", carols.Of(p.User("bob")), "")))
	for _, node := range p.Records() {
		if !p.lies(node) {
			check(ct.Must(p.User("alice").Status(p.t.Context(), p.id, "--node", node.Addr))(p.t))
		} else if status, err := p.User("alice").Status(p.t.Context(), p.id, "--node", node.Addr, "--timeout", "500ms"); err == nil {
			check(status)
		}
	}
}
