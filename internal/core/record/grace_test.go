package record_test

import (
	"testing"
	"time"

	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/lab/kit/recordtest"
)

// Each of these may be the last that a node learns, long after all the others.
func TestTheGraceRunsFromWhateverCompletedTheDelivery(t *testing.T) {
	const grace, late = time.Hour, 10 * time.Hour
	s := newScene(5, statement.Offer{Keep: grace})
	link, team := s.User("link", 0), statement.Recipients{Team: "team"}
	south := s.NameAs(link, statement.Recipients{Link: "South"})
	type statements = []signed.Message
	inTeam := func(m *recordtest.Member) signed.Message { return s.NameAs(m, team) }
	for name, c := range map[string]struct {
		early statements
		last  signed.Message
	}{
		"a receipt":                  {nil, s.Complete(s.bob)},
		"a revocation":               {statements{s.Complete(s.bob), s.Name(s.carol)}, s.Revoke(s.carol)},
		"a naming into a team":       {statements{s.Complete(s.bob), inTeam(s.bob), s.Name(s.carol)}, inTeam(s.carol)},
		"a claim by one who signed":  {statements{s.Complete(s.bob), south}, s.Claim(link, s.bob, 1, true)},
		"a claim that follows a bid": {statements{s.Complete(s.bob), south, s.Claim(link, s.bob, 1, false)}, s.Claim(link, s.bob, 1, true)},
	} {
		rs := record.ReplicaState{Node: s.Nodes[0].ID(), Set: record.NewSet(s.Net, s.ID)}.Merge(s.after(c.early...), 0)
		if _, due := rs.Due(late); due {
			t.Fatalf("%s: the release is due without it", name)
		}
		rs = rs.Merge(s.after(append(c.early, c.last)...), late)
		_, early := rs.Due(late + grace - 1)
		if _, due := rs.Due(late + grace); early || !due {
			t.Errorf("%s: due within the grace: %t; at its end: %t", name, early, due)
		}
	}
}
