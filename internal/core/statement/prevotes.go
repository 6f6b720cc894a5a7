package statement

import (
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/signed"
)

// Due is a pre-vote: a record node's signed statement that it would vote to release a delivery now. It binds the
// node to nothing.
type Due struct {
	_        struct{} `cbor:",toarray"`
	Delivery delivery.ID
	Epoch    Epoch
}

// Kind implements [signed.Body].
func (Due) Kind() signed.Kind { return "due" }

// DueIn returns the release that m claims is due. m may also be a vote to release, which pre-vote certificates
// stored by earlier versions may contain.
func DueIn(m signed.Message) Due {
	if vote, err := signed.Decode[ReleaseVote](m); err == nil {
		return Due{Delivery: vote.Delivery, Epoch: vote.Epoch}
	}
	due, _ := signed.Decode[Due](m) // zero names no delivery
	return due
}

// PreVotes is a pre-vote certificate: a quorum's signed statements that a release is [Due]. No honest node is the
// first to vote to release without one, and no liar can make one up. So it shows the next epoch that a vote may
// have been given.
type PreVotes []signed.Message

// UnmarshalCBOR decodes s within the bounds of a [codec.List].
func (s *PreVotes) UnmarshalCBOR(data []byte) error {
	return (*codec.List[signed.Message])(s).UnmarshalCBOR(data)
}

// Says returns what s claims.
func (s PreVotes) Says() Due {
	if len(s) == 0 {
		return Due{}
	}
	return DueIn(s[0])
}

// Check verifies that a quorum of the claimed epoch has signed s, and returns only the messages that count.
func (s PreVotes) Check(net *network.Network) (PreVotes, error) {
	due := s.Says()
	voters, err := net.At(due.Epoch)
	if err != nil {
		return nil, err
	}
	return quorumBy(voters, s, func(m signed.Message) bool { return due != Due{} && DueIn(m) == due })
}
