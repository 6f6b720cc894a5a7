package statement

import (
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/epoch"
)

// An Epoch is the number of the epoch in which a record node signed.
type Epoch = epoch.Number

type (
	firstVote struct {
		_        struct{} `cbor:",toarray"`
		Delivery delivery.ID
		For      digest.Hash
	}
	firstReleaseVote struct {
		_        struct{} `cbor:",toarray"`
		Delivery delivery.ID
		Reason   Reason
		Seen     int
	}
	// These types have the same fields without the methods below, so encoding them does not recurse.
	laterVote        Vote
	laterReleaseVote ReleaseVote
)

// MarshalCBOR encodes v for its epoch.
func (v Vote) MarshalCBOR() ([]byte, error) {
	if v.Epoch == epoch.First {
		return codec.Encode(firstVote{Delivery: v.Delivery, For: v.For}), nil
	}
	return codec.Encode(laterVote(v)), nil
}

// UnmarshalCBOR decodes a vote of any epoch.
func (v *Vote) UnmarshalCBOR(data []byte) error {
	return codec.DecodeEither(data, (*laterVote)(v), func(first firstVote) laterVote {
		return laterVote{Delivery: first.Delivery, For: first.For}
	})
}

// MarshalCBOR encodes v for its epoch.
func (v ReleaseVote) MarshalCBOR() ([]byte, error) {
	if v.Epoch == epoch.First {
		return codec.Encode(firstReleaseVote{Delivery: v.Delivery, Reason: v.Reason, Seen: v.Seen}), nil
	}
	return codec.Encode(laterReleaseVote(v)), nil
}

// UnmarshalCBOR decodes a vote of any epoch.
func (v *ReleaseVote) UnmarshalCBOR(data []byte) error {
	return codec.DecodeEither(data, (*laterReleaseVote)(v), func(first firstReleaseVote) laterReleaseVote {
		return laterReleaseVote{Delivery: first.Delivery, Reason: first.Reason, Seen: first.Seen}
	})
}
