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

// A Sounding is a quorum's [Due]. No honest node is first to vote to release without one, and no liar
// can make one up. So it shows the next epoch that a vote may have been given.
type Sounding []signed.Message

// UnmarshalCBOR decodes s within the bounds of a [codec.List].
func (s *Sounding) UnmarshalCBOR(data []byte) error {
	return (*codec.List[signed.Message])(s).UnmarshalCBOR(data)
}

// Says returns what s claims.
func (s Sounding) Says() Due { return firstOf[Due](s) }

// Check returns no more of s than shows that a quorum of its epoch has signed what it claims.
func (s Sounding) Check(net *network.Network) (Sounding, error) {
	due := s.Says()
	voters, err := net.At(due.Epoch)
	if err != nil {
		return nil, err
	}
	return quorumOf(voters, s, func(signed Due) bool { return signed == due })
}
