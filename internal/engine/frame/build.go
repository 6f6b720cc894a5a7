package frame

import (
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/wire"
)

// A Row names the pieces that share their parity.
type Row struct {
	_             struct{} `cbor:",toarray"`
	Delivery      delivery.ID
	Stripe, Index int
}

// An Input says where a builder gets one data piece of its row.
type Input struct {
	_       struct{} `cbor:",toarray"`
	Column  int
	Hash    digest.Hash
	Holders codec.List[identity.ID]
	Have    int // this many of Holders are asked at once, and the others if that takes long
}

// With these frames the sender leaves parity to a builder: a relay that holds some of the delivery. A builder's
// word counts for nothing: the sender goes by the [Have] of the parity's holders.
type (
	// Build asks a relay to make a row's parity, and to offer it to those who [Follow] its lots. Later Builds for
	// the row add inputs, or replace those of the same columns.
	Build struct {
		Row        Row
		Signatures codec.List[identity.Signature] `cbor:",omitempty"` // on statement.Piece, by parity column; only in the first
		Inputs     codec.List[Input]
	}
	// Decline says that a builder won't build a row, or has given up.
	Decline struct {
		Row     Row
		Refusal *wire.Refusal
	}
	// Scrap has a builder forget a row, built or not.
	Scrap struct{ Row Row }
	// Await tells a holder of a parity lot which builder will have one of its pieces.
	Await struct {
		Piece   Piece
		Builder identity.ID
	}
)

func (Build) isFrame()   {}
func (Decline) isFrame() {}
func (Scrap) isFrame()   {}
func (Await) isFrame()   {}
