package network

import (
	"log/slog"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
)

const maxLinkRelays = 16

// A DeliveryLink is all that someone who has not joined needs to receive one delivery.
// It is a secret, since whoever uses it first becomes the recipient.
type DeliveryLink struct {
	Network  *Network      `cbor:"1,keyasint"`
	Delivery delivery.ID   `cbor:"2,keyasint"`
	Seed     identity.Seed `cbor:"3,keyasint"` // of the key that the sender has named
	// Relays can say who the record nodes are, should all of the network's have been replaced.
	Relays codec.List[Peer] `cbor:"4,keyasint,omitempty"`
}

// IsDeliveryLink reports whether text is meant as a link.
func IsDeliveryLink(text string) bool { return linkForm.isIn(text) }

// ParseDeliveryLink is [ParseToken] for a link.
func ParseDeliveryLink(text string) (DeliveryLink, error) {
	body, err := linkForm.read(text)
	if err != nil {
		return DeliveryLink{}, fault.Usage.Wrap(err)
	}
	link, err := codec.Decode[DeliveryLink](body)
	if err != nil || link.Network == nil {
		return DeliveryLink{}, fault.Usage.Errorf("the link names no valid network")
	}
	link.Network = link.Network.Newest()
	link.Relays = slices.DeleteFunc(link.Relays[:min(len(link.Relays), maxLinkRelays)], func(relay Peer) bool { return link.Network.CheckAddr(relay.Addr) != nil })
	return link, nil
}

// Secret returns the link as one word.
func (l DeliveryLink) Secret() string { return linkForm.write("1", codec.Encode(l)) }

func (l DeliveryLink) String() string { return "a link to delivery " + l.Delivery.Short() }

// LogValue implements [slog.LogValuer].
func (l DeliveryLink) LogValue() slog.Value { return slog.StringValue(l.String()) }
