package recordnode

import (
	"context"

	"pgregory.net/rapid"

	"baton/internal/core/digest"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/lab/kit/recordtest"
)

// A story's deputies are among the keys that it names, so some are recipients too.
func fewDeputies() []*recordtest.Member { return people()[:2] }

func (s *story) someDeputy() *recordtest.Member {
	return fewDeputies()[rapid.IntRange(0, 1).Draw(s.t, "deputy")]
}

func (s *story) deputationKeys() []digest.Hash {
	keys := []digest.Hash{record.VoidingKey(s.d.Sender.Serial)}
	for _, deputy := range fewDeputies() {
		keys = append(keys, record.DeputationKey(s.d.Sender.ID(), deputy.ID()))
	}
	return keys
}

// spread gives some nodes a deputation as a peer would, since a story's people need not have joined.
func (s *story) spread(m signed.Message) {
	d, err := record.ReadDeputation(m)
	need(s.t, "read a deputation", err)
	for _, n := range s.some("told") {
		write, err := n.checkDeputation(d.Key(), m)
		need(s.t, "check a deputation", err)
		need(s.t, "store a deputation", n.store.update(context.Background(), write))
	}
}

func (s *story) appoint() {
	deputy := s.someDeputy()
	s.spread(s.Depute(s.d.Sender, deputy, 1, false))
	s.propose([]signed.Message{s.d.Appoint(deputy)})
}

func (s *story) depute() {
	if s.seldom("the operator voids") {
		s.spread(s.Sign(s.Key, statement.Voiding{Invite: s.d.Sender.Serial}))
	}
	s.spread(s.Depute(s.d.Sender, s.someDeputy(), rapid.Int64Range(1, 3).Draw(s.t, "time"), rapid.Bool().Draw(s.t, "removed")))
}

func (s *story) editAsDeputy() {
	for _, deputy := range fewDeputies() {
		if s.seldom("cancels") {
			s.propose([]signed.Message{s.d.CancelAs(deputy)})
		}
		edits := []func(){s.namePeople, s.nameLinks, s.revoke, s.changeTerms}
		s.d.As(deputy, func() (none signed.Message) {
			edits[rapid.IntRange(0, len(edits)-1).Draw(s.t, "edit")]()
			return none
		})
	}
}
