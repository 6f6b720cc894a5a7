package network

import (
	"crypto/aes"
	"errors"
	"log/slog"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
)

// The formats of a link. Each one's body is a single CBOR item, so a link shows where it ends.
const (
	longLink   = "1" // has the network's file; earlier versions issued it
	shortLink  = "2" // has a [Locator]
	lockedLink = "3" // a short one, encrypted under a passphrase
	uploadLink = "4" // like a short one; see [UploadLink]
)

const (
	// MaxLinkChars bounds a link, unless every record node has a name of more than 90 characters.
	MaxLinkChars = 300
	// LinkLockBytes is the room that is left in a link for encrypting it.
	LinkLockBytes = lockNonceBytes + aes.BlockSize

	maxLinkRelays = 16
)

// A DeliveryLink is all that someone who has not joined needs to receive one delivery.
// It is a secret, since whoever uses it first becomes the recipient.
type DeliveryLink struct {
	Locator
	Delivery delivery.ID
	Seed     identity.Seed // of the key that the sender has named
	Network  *Network      // nil, unless the link is a long one
}

type longLinkBody struct {
	Network  *Network         `cbor:"1,keyasint"`
	Delivery delivery.ID      `cbor:"2,keyasint"`
	Seed     identity.Seed    `cbor:"3,keyasint"`
	Relays   codec.List[Peer] `cbor:"4,keyasint,omitempty"`
}

// IsDeliveryLink reports whether text is meant as a link.
func IsDeliveryLink(text string) bool { return linkForm.isIn(text) }

// HasWholeLink reports whether text holds a link whose checksum is right.
func HasWholeLink(text string) bool {
	_, _, err := linkForm.read(text)
	return err == nil
}

// ParseDeliveryLink is like [ParseToken], for a link. A locked one gives [ErrLinkLocked].
func ParseDeliveryLink(text string) (DeliveryLink, error) {
	if IsUploadLink(text) {
		return DeliveryLink{}, errUploadLink
	}
	return ParseLink(text)
}

// ParseLink is like [ParseDeliveryLink], but also accepts an upload link. It is for a caller that needs only the network.
func ParseLink(text string) (DeliveryLink, error) {
	format, body, err := linkForm.read(text)
	if err != nil {
		return DeliveryLink{}, fault.Usage.Wrap(err)
	} else if format == lockedLink {
		return DeliveryLink{}, ErrLinkLocked
	}
	decode := decodeShortLink
	if format == longLink {
		decode = decodeLongLink
	}
	link, err := decode(body)
	if err != nil {
		return DeliveryLink{}, fault.Usage.Errorf("the link names no valid network")
	}
	link.Doors = doorsIn(text)
	return link, nil
}

func decodeShortLink(body []byte) (l DeliveryLink, _ error) {
	packed, err := codec.Decode[[]byte](body)
	if err != nil {
		return l, err
	}
	packed = packed[copy(l.Delivery[:], packed):]
	l.Locator, err = unpackLocator(packed[copy(l.Seed[:], packed):])
	return l, err
}

func decodeLongLink(body []byte) (DeliveryLink, error) {
	long, err := codec.Decode[longLinkBody](body)
	if err != nil || long.Network == nil {
		return DeliveryLink{}, errors.New("it has no network")
	}
	link := DeliveryLink{Locator{File: long.Network.FileHash()}, long.Delivery, long.Seed, long.Network.Newest()}
	for _, relay := range long.Relays[:min(len(long.Relays), maxLinkRelays)] {
		if link.Network.CheckAddr(relay.Addr) == nil {
			link.Addrs = append(link.Addrs, Addrs(relay.Addr)...)
		}
	}
	return link, nil
}

// Secret returns the link as one word. Its locator is from [Network.Locate].
func (l DeliveryLink) Secret() string {
	return linkForm.write(shortLink, codec.Encode(l.packed()))
}

func (l DeliveryLink) packed() []byte { return slices.Concat(l.Delivery[:], l.Seed[:], l.pack()) }

func (l DeliveryLink) String() string { return "a link to delivery " + l.Delivery.Short() }

// LogValue implements [slog.LogValuer].
func (l DeliveryLink) LogValue() slog.Value { return slog.StringValue(l.String()) }
