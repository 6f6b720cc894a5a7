package record

import (
	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/epoch"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
)

// These bodies are encoded as the arrays of format 1, unless they use a field that was added later.
type (
	view1 struct {
		_        struct{} `cbor:",toarray"`
		Delivery delivery.ID
		Nonce    custody.Nonce
		Digest   digest.Hash
	}
	stored1 struct {
		_        struct{} `cbor:",toarray"`
		Delivery delivery.ID
		Digest   digest.Hash
	}
	welcome1 struct {
		_      struct{} `cbor:",toarray"`
		Serial network.Serial
		Member identity.ID
	}
	answer1 struct {
		_        struct{} `cbor:",toarray"`
		Network  identity.ID
		Delivery delivery.ID
		Nonce    custody.Nonce
		Entries  codec.List[Entry]
		Views    codec.List[SignedView]
		Stored   codec.List[signed.Message]
	}

	// These types have the same fields without the methods below, so encoding them does not recurse.
	view2    View
	stored2  Stored
	welcome2 Welcome
	answer2  Answer
)

// MarshalCBOR encodes v as an array if it can.
func (v View) MarshalCBOR() ([]byte, error) {
	if v == (View{Delivery: v.Delivery, Nonce: v.Nonce, Digest: v.Digest}) {
		return codec.Encode(view1{Delivery: v.Delivery, Nonce: v.Nonce, Digest: v.Digest}), nil
	}
	return codec.Encode(view2(v)), nil
}

// UnmarshalCBOR decodes either form.
func (v *View) UnmarshalCBOR(data []byte) error {
	return codec.DecodeEither(data, (*view2)(v), func(old view1) view2 { return view2{Delivery: old.Delivery, Nonce: old.Nonce, Digest: old.Digest} })
}

// MarshalCBOR encodes s as an array if it can.
func (s Stored) MarshalCBOR() ([]byte, error) {
	if s == (Stored{Delivery: s.Delivery, Digest: s.Digest}) {
		return codec.Encode(stored1{Delivery: s.Delivery, Digest: s.Digest}), nil
	}
	return codec.Encode(stored2(s)), nil
}

// UnmarshalCBOR decodes either form.
func (s *Stored) UnmarshalCBOR(data []byte) error {
	return codec.DecodeEither(data, (*stored2)(s), func(old stored1) stored2 { return stored2{Delivery: old.Delivery, Digest: old.Digest} })
}

// MarshalCBOR encodes w as an array if it can.
func (w Welcome) MarshalCBOR() ([]byte, error) {
	if w.Epoch == epoch.First {
		return codec.Encode(welcome1{Serial: w.Serial, Member: w.Member}), nil
	}
	return codec.Encode(welcome2(w)), nil
}

// UnmarshalCBOR decodes either form.
func (w *Welcome) UnmarshalCBOR(data []byte) error {
	return codec.DecodeEither(data, (*welcome2)(w), func(old welcome1) welcome2 { return welcome2{Serial: old.Serial, Member: old.Member} })
}

// MarshalCBOR encodes a as an array if it can.
func (a Answer) MarshalCBOR() ([]byte, error) {
	if len(a.Chain) == 0 {
		return codec.Encode(answer1{Network: a.Network, Delivery: a.Delivery, Nonce: a.Nonce, Entries: a.Entries, Views: a.Views, Stored: a.Stored}), nil
	}
	return codec.Encode(answer2(a)), nil
}

// UnmarshalCBOR decodes either form.
func (a *Answer) UnmarshalCBOR(data []byte) error {
	return codec.DecodeEither(data, (*answer2)(a), func(old answer1) answer2 {
		return answer2{Network: old.Network, Delivery: old.Delivery, Nonce: old.Nonce, Entries: old.Entries, Views: old.Views, Stored: old.Stored}
	})
}
