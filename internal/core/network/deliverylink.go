package network

import (
	"errors"
	"log/slog"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
)

// The formats of a link. Each one's body is a single CBOR item, so a link shows where it ends.
const (
	longLink   = "1" // has the network's file
	shortLink  = "2" // has the file's hash, and addresses that serve it
	lockedLink = "3" // one of the others, under a passphrase
)

const maxLinkRelays = 16

// ErrLinkLocked means that a link needs its passphrase.
var ErrLinkLocked = errors.New("the link needs a passphrase, which its sender passes on by another way")

// A DeliveryLink is all that someone who has not joined needs to receive one delivery.
// It is a secret, since whoever uses it first becomes the recipient.
type DeliveryLink struct {
	Network  *Network      `cbor:"1,keyasint"` // nil in a short link
	Delivery delivery.ID   `cbor:"2,keyasint"`
	Seed     identity.Seed `cbor:"3,keyasint"` // of the key that the sender has named
	// Relays can say who the record nodes are, should all of the network's have been replaced.
	Relays codec.List[Peer] `cbor:"4,keyasint,omitempty"`

	File  digest.Hash `cbor:"-"` // see [Network.FileHash]
	Addrs []string    `cbor:"-"` // of a short link: where that file may be had
}

// FileHash names all that the network's file says of its first epoch. Later epochs prove themselves.
func (n *Network) FileHash() digest.Hash { return digest.Sum("network file", codec.Encode(n.First())) }

// IsDeliveryLink reports whether text is meant as a link, or to hold one.
func IsDeliveryLink(text string) bool { return linkForm.isIn(text) }

// ParseDeliveryLink returns the link that is somewhere in text. Its errors are of class
// [fault.Usage], and never repeat text. One that needs a passphrase gives [ErrLinkLocked].
func ParseDeliveryLink(text string) (DeliveryLink, error) { return OpenDeliveryLink(text, "") }

// OpenDeliveryLink is [ParseDeliveryLink] for a link that may need passphrase.
func OpenDeliveryLink(text, passphrase string) (link DeliveryLink, _ error) {
	words, err := findLinks(text)
	if err != nil {
		return link, fault.Usage.Wrap(err)
	}
	keys := map[lockSalt]LinkLock{}
	for i, word := range words {
		if word.format == lockedLink {
			word, err = unlockLink(word.body, passphrase, keys)
		}
		var next DeliveryLink
		if err == nil {
			next, err = word.decode()
		}
		switch {
		case errors.Is(err, errWrongPassphrase) && len(words) > 1, err == nil && i > 0 && (next.Delivery != link.Delivery || next.Seed != link.Seed):
			return DeliveryLink{}, fault.WithHint(fault.Usage.Errorf("the text holds two different links"), "give only the one that is meant for you")
		case err != nil:
			return DeliveryLink{}, fault.Usage.Wrap(err)
		case i == 0:
			link = next
		}
	}
	return link, nil
}

func (w linkWord) decode() (DeliveryLink, error) {
	if w.format == shortLink {
		return decodeShort(w.body)
	}
	link, err := codec.Decode[DeliveryLink](w.body)
	if err != nil || link.Network == nil || w.format != longLink {
		return DeliveryLink{}, errors.New("the link names no valid network")
	}
	link.Network, link.File = link.Network.Newest(), link.Network.FileHash()
	link.Relays = slices.DeleteFunc(link.Relays[:min(len(link.Relays), maxLinkRelays)], func(relay Peer) bool { return link.Network.CheckAddr(relay.Addr) != nil })
	return link, nil
}

func (l DeliveryLink) word() linkWord {
	if l.Network == nil {
		return linkWord{shortLink, l.encodeShort()}
	}
	return linkWord{longLink, codec.Encode(l)}
}

// Secret returns the link as one word.
func (l DeliveryLink) Secret() string { return l.word().text() }

func (l DeliveryLink) String() string { return "a link to delivery " + l.Delivery.Short() }

// LogValue implements [slog.LogValuer].
func (l DeliveryLink) LogValue() slog.Value { return slog.StringValue(l.String()) }
