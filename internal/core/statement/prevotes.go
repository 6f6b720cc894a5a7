package statement

import (
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/signed"
)

// Due is a record node's word that it would vote to release a delivery now. It binds the node to nothing.
type Due struct {
	_        struct{} `cbor:",toarray"`
	Delivery delivery.ID
	Epoch    Epoch
}

// Kind implements [signed.Body].
func (Due) Kind() signed.Kind { return "due" }

// DueIn returns what m claims is due. A vote to release says that too, and soundings that earlier releases stored may have one.
func DueIn(m signed.Message) Due {
	if vote, err := signed.Decode[ReleaseVote](m); err == nil {
		return Due{Delivery: vote.Delivery, Epoch: vote.Epoch}
	}
	due, _ := signed.Decode[Due](m) // zero names no delivery
	return due
}

// A PreVotes is a quorum's word that a release is [Due]. No honest node is first to vote to release without one, and no liar
// can make one up. So it shows the next epoch that a vote may have been given.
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

// Check returns no more of s than shows that a quorum of its epoch has signed what it claims.
func (s PreVotes) Check(net *network.Network) (PreVotes, error) {
	due := s.Says()
	voters, err := net.At(due.Epoch)
	if err != nil {
		return nil, err
	}
	return quorumBy(voters, s, func(m signed.Message) bool { return due != Due{} && DueIn(m) == due })
}
