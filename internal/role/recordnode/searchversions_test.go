package recordnode

import (
	"pgregory.net/rapid"

	"baton/internal/core/delivery"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/recordtest"
)

// other returns the story's own delivery, one that does not exist, or a second one, which some nodes are told of.
func (s *story) other() delivery.ID {
	second := s.Offer(s.d.Sender, 1000, statement.Offer{Format: statement.Format2, Salt: recordtest.Salt(1), Keep: keep.Keep})
	id := rapid.SampledFrom([]delivery.ID{second.ID, second.ID, second.ID, s.d.ID, {1}, {}}).Draw(s.t, "the other delivery")
	if id != second.ID {
		return id
	}
	statements, m := []signed.Message{second.Offer}, people()[rapid.IntRange(0, fewKeys-1).Draw(s.t, "its recipient")]
	if s.seldom("it is delivered") {
		version := second.Sign(s.d.Sender.Key, statement.Version{Delivery: id, Seq: 1, Earlier: []delivery.ID{s.d.ID}})
		statements = append(append(append(statements, version), second.Handoff(s.Relays(3), m)...), second.Complete(m))
	}
	for _, n := range s.some("told of it") {
		within(wire.RecordWrite, n.write, s.d.Sender.ID(), wire.WriteRequest{Delivery: id, Entries: second.Entries(statements...)})
	}
	return id
}

// proposeNext has the sender number and propose a statement, in a large story as often as limit.
func (s *story) proposeNext(limit int, body func(seq int) signed.Body) {
	var statements []signed.Message
	for range s.crowd(limit) {
		s.d.Seq++
		statements = append(statements, s.d.Sign(s.d.Sender.Key, body(s.d.Seq)))
	}
	s.propose(statements)
}

func (s *story) beVersion() {
	v := statement.Version{Delivery: s.d.ID, Earlier: []delivery.ID{s.other(), s.other()}}
	if rapid.Bool().Draw(s.t, "it borrows") {
		v.Lenders, v.Loans, v.Bytes = v.Earlier, s.d.Attach([]byte("what it borrows")), rapid.Int64().Draw(s.t, "bytes")
	}
	s.proposeNext(8, func(seq int) signed.Body { v.Seq = seq; return v })
}

func (s *story) lend() {
	to := s.other()
	s.proposeNext(256, func(seq int) signed.Body { return statement.Loan{Delivery: s.d.ID, Seq: seq, To: to} })
}

func (s *story) replace() {
	by := s.other()
	s.proposeNext(64, func(seq int) signed.Body { return statement.Replacement{Delivery: s.d.ID, Seq: seq, By: by} })
}

// lapse has nodes say that a lent delivery's time is up.
func (s *story) lapse() {
	for _, n := range s.some("sign") {
		s.tell(s.some("told"), s.d.Entries(s.Sign(n.key, statement.Expiry{Delivery: s.d.ID, Epoch: s.Net.Epoch})))
	}
}
