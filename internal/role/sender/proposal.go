package sender

import (
	"cmp"
	"slices"
	"strings"
	"time"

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
	Seq         int         `cbor:",omitempty"`
	Statements  []signed.Message
	Attachments [][]byte
}

// A ranking returns the lowest Seq that outranks all statements but those in except, as [record.Unsettled.NextSeq] does.
type ranking func(except ...signed.Message) int

func at(seq int) ranking { return func(...signed.Message) int { return seq } }

// signOnce returns the proposal that an earlier run signed for the same request, if record nodes may have voted for
// it and nothing has outranked it, or else a new proposal. Record nodes count all that they vote for against a
// delivery's limits, even statements that never get a quorum, so reruns that always signed anew would use up the limits.
func signOnce(h *home.Home, id delivery.ID, kind signed.Kind, parties []string, next ranking, sign func(*proposal) error) (proposal, error) {
	m, unkept := memo.Open(h, id)
	if earlier, err := codec.Decode[proposal](m.Proposal()); unkept == nil && err == nil {
		least := next(earlier.Statements...)
		earlier.Seq = cmp.Or(earlier.Seq, least)
		voted := next() > earlier.Seq || earlier.Seq == recipientsSeq // a send does not ask what is unsettled
		if voted && earlier.Seq >= least && earlier.Asked == proposalName(kind, earlier.Seq, parties) {
			return earlier, nil
		}
	}
	p := proposal{Asked: proposalName(kind, next(), parties), Seq: next()}
	err := sign(&p)
	if err == nil && unkept == nil {
		_ = m.KeepProposal(codec.Encode(p)) // a full disk must not keep anyone from being revoked
	}
	return p, err
}

// proposalName names a change of some kind to each of parties, in any order.
func proposalName(kind signed.Kind, seq int, parties []string) digest.Hash {
	return digest.Sum("request", []byte(kind), digest.Number(seq), codec.Encode(slices.Sorted(slices.Values(parties))))
}

// nameOnce is [name] through [signOnce]. A link that is added later and lapses is always named anew, since its time
// runs from its naming's date.
func nameOnce(h *home.Home, by issuer, a *statement.Admitted, next ranking, recipients []naming, now time.Time) (proposal, error) {
	parties := make([]string, len(recipients))
	for i, r := range recipients {
		parties[i] = strings.Join([]string{r.Card().ID().String(), r.team, r.link}, "\n")
		if r.lapse != 0 {
			parties[i] += "\n" + r.lapse.String()
		}
	}
	if next() > recipientsSeq && slices.ContainsFunc(recipients, func(r naming) bool { return r.lapse != 0 }) {
		memo.ForgetProposal(h, a.ID)
	}
	return signOnce(h, a.ID, statement.Recipients{}.Kind(), parties, next, func(p *proposal) (err error) {
		p.Statements, p.Attachments, err = name(h, by, a, p.Seq, recipients, now)
		return err
	})
}
