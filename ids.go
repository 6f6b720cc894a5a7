package baton

import (
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
)

// An ID is a user's, a relay's or a network's public key. It prints as the command line does.
type ID [32]byte

func (id ID) String() string { return identity.ID(id).String() }

// Short returns the start of the id, for a message.
func (id ID) Short() string { return identity.ID(id).Short() }

// MarshalText implements [encoding.TextMarshaler].
func (id ID) MarshalText() ([]byte, error) { return identity.ID(id).MarshalText() }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (id *ID) UnmarshalText(text []byte) error { return public((*identity.ID)(id).UnmarshalText(text)) }

// A DeliveryID names a delivery, and prints in hex.
type DeliveryID [32]byte

// deliveryID is the internal counterpart of [DeliveryID]. The alias is needed where a parameter called delivery
// shadows that package.
type deliveryID = delivery.ID

func (id DeliveryID) String() string { return delivery.ID(id).String() }

// Short returns the start of the id, for a message.
func (id DeliveryID) Short() string { return delivery.ID(id).Short() }

// MarshalText implements [encoding.TextMarshaler].
func (id DeliveryID) MarshalText() ([]byte, error) { return delivery.ID(id).MarshalText() }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (id *DeliveryID) UnmarshalText(text []byte) error {
	return public((*delivery.ID)(id).UnmarshalText(text))
}

// A Root is the hash that stands for all of a package, and prints in hex.
type Root [32]byte

func (r Root) String() string { return digest.Hash(r).String() }

// MarshalText implements [encoding.TextMarshaler].
func (r Root) MarshalText() ([]byte, error) { return digest.Hash(r).MarshalText() }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (r *Root) UnmarshalText(text []byte) error { return public((*digest.Hash)(r).UnmarshalText(text)) }
