package sender

import (
	"slices"
	"strings"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/home"
	"baton/internal/home/memo"
)

// A proposal is statements that are put to the vote together.
type proposal struct {
	Asked       digest.Hash // what the command asked for
	Statements  []signed.Message
	Attachments [][]byte
}

// signOnce returns the proposal that an earlier run signed for the same request, or else
// a new one. Record nodes count all that they vote for against a delivery's limits, also
// what never gets its quorum, so reruns that signed anew would use those up.
func signOnce(h *home.Home, id delivery.ID, asked digest.Hash, sign func() (proposal, error)) (proposal, error) {
	m, unkept := memo.Open(h, id)
	if earlier, err := codec.Decode[proposal](m.Proposal()); unkept == nil && err == nil && earlier.Asked == asked {
		return earlier, nil
	}
	p, err := sign()
	if p.Asked = asked; err == nil && unkept == nil {
		_ = m.KeepProposal(codec.Encode(p)) // a full disk must not keep anyone from being revoked
	}
	return p, err
}

// proposalName names a change of some kind to each of parties, in any order.
func proposalName(kind signed.Kind, seq int, parties []string) digest.Hash {
	return digest.Sum("request", []byte(kind), digest.Number(seq), codec.Encode(slices.Sorted(slices.Values(parties))))
}

// nameOnce is [name] through [signOnce].
func nameOnce(h *home.Home, a *statement.Admitted, seq int, recipients []naming, lenders []delivery.ID) (namings []signed.Message, wrapped [][]byte, err error) {
	parties := make([]string, len(recipients))
	for i, r := range recipients {
		parties[i] = strings.Join([]string{r.Card().ID().String(), r.team, r.link, r.lapse.String()}, "\n")
	}
	p, err := signOnce(h, a.ID, proposalName(statement.Recipients{}.Kind(), seq, parties), func() (p proposal, err error) {
		p.Statements, p.Attachments, err = name(h, a, seq, recipients, lenders)
		return p, err
	})
	return p.Statements, p.Attachments, err
}
