package record_test

import (
	"testing"

	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// Format 3 says in the revocation what format 2 says with the ids of nobody.
func TestBothFormatsSayWhetherATeamIsMeant(t *testing.T) {
	const team, seq = "North", 9
	for _, c := range []struct {
		meant         statement.Meant
		mark          identity.ID
		markSeq       int
		barred, alone bool
	}{
		{statement.Meant{}, identity.ID{}, 0, true, true},
		{statement.Meant{OnlyPeople: true}, record.Vacancy(team), seq + 1, false, true},
		{statement.Meant{WholeTeam: true}, record.WholeTeam(team), seq, true, false},
	} {
		for _, offer := range []statement.Offer{{Format: statement.Format2}, {Format: statement.Format3, Rankings: 1}} {
			s := newScene(5, offer)
			revoke := func(seq int, key identity.ID, meant statement.Meant) signed.Message {
				return s.Sign(s.Sender.Key, statement.Revoke{Delivery: s.ID, Seq: seq, Revoked: []identity.ID{key}, Meant: meant})
			}
			naming, said := s.NameAs(s.carol, statement.Recipients{Team: team}), revoke(seq, s.carol.ID(), c.meant)
			edits := []signed.Message{naming, said}
			if offer.Format == statement.Format2 && c.markSeq > 0 {
				if _, err := s.after(naming).Add(s.Entries(said)...); err == nil {
					t.Errorf("format 2 takes %+v, which its readers would refuse", c.meant)
				}
				edits = []signed.Message{naming, revoke(seq, s.carol.ID(), statement.Meant{}), revoke(c.markSeq, c.mark, statement.Meant{})}
			}
			r := s.after(edits...).Record()
			if at, _ := r.TeamRevoked(team); (at == seq) != c.barred || r.RevokedAlone(s.carol.ID()) != c.alone {
				t.Errorf("format %d, %+v: the team is revoked at %d, and its member alone: %v", offer.Format, c.meant, at, r.RevokedAlone(s.carol.ID()))
			}
		}
	}
}
