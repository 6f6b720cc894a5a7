// Package signed is the envelope of every signed message. A signature covers
// the format's version, the message's kind, its author and the network's id.
package signed

import (
	"bytes"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
)

// Version is the format of the envelope and of the bodies in it.
const Version = 1

// A Kind names the type of a message's body.
type Kind string

// A Body is a struct that can be signed.
type Body interface{ Kind() Kind }

// A Message is a signed body of any kind. It proves nothing until verified.
type Message struct {
	_         struct{} `cbor:",toarray"`
	Version   uint8
	Kind      Kind
	Author    identity.Card
	Body      []byte
	Signature identity.Signature
}

// Sign signs body for use in one network.
func Sign[T Body](key *identity.Key, network identity.ID, body T) Message {
	m := Attach(key.Card(), body, identity.Signature{})
	m.Signature = key.Sign(m.covered(network))
	return m
}

// Attach rebuilds a message whose signature travelled alone.
func Attach[T Body](author identity.Card, body T, sig identity.Signature) Message {
	return Message{Version: Version, Kind: body.Kind(), Author: author, Body: append(codec.Encode(body), optionalOf(body)...), Signature: sig}
}

// Hash names the message. It covers all but the signature.
func (m Message) Hash() digest.Hash {
	return digest.Sum("message", []byte{m.Version}, []byte(m.Kind), m.Author.Signing[:], m.Author.Wrapping[:], m.Body)
}

func (m Message) covered(network identity.ID) digest.Hash {
	hash := m.Hash()
	return digest.Sum("signature", network[:], hash[:])
}

// Verify checks that m's author signed it for network. The caller still
// decides whether that author may say such a thing.
func (m Message) Verify(network identity.ID) error {
	if m.Version != Version {
		return fault.Integrity.Errorf("signed message of format %d; this program reads format %d", m.Version, Version)
	}
	if !m.Author.Verify(m.covered(network), m.Signature) {
		return fault.Integrity.Errorf("the signature on a %.32q message is wrong, or for another network", m.Kind)
	}
	return nil
}

// Decode returns the body of a message that was verified earlier. It accepts
// only the canonical encoding, so that a body has one hash. It skips the unknown optional fields of an [Extensible] body.
func Decode[T Body](m Message) (T, error) {
	var none T
	if m.Kind != none.Kind() {
		return none, fault.Integrity.Errorf("got a %.32q message where a %q was due", m.Kind, none.Kind())
	}
	encoded, fields := m.Body, Fields(nil)
	if _, ok := Body(none).(Extensible); ok {
		encoded, fields = cutOptional(encoded)
	}
	body, err := codec.Decode[T](encoded)
	if err != nil {
		return none, fault.Integrity.Errorf("%s: %w", m.Kind, err)
	}
	if !bytes.Equal(codec.Encode(body), encoded) {
		return none, fault.Integrity.Errorf("%s: not in canonical form", m.Kind)
	}
	if t, takes := any(&body).(taker); takes && fields != nil {
		t.TakeOptional(fields)
	}
	return body, nil
}

// Open verifies m and returns its body.
func Open[T Body](m Message, network identity.ID) (T, error) {
	if err := m.Verify(network); err != nil {
		var none T
		return none, err
	}
	return Decode[T](m)
}

// OpenFrom is like [Open], for a message that only author may have signed.
func OpenFrom[T Body](m Message, network, author identity.ID) (T, error) {
	if got := m.Author.ID(); got != author {
		var none T
		return none, fault.Integrity.Errorf("a %.32q message is signed by %s, not by %s", m.Kind, got.Short(), author.Short())
	}
	return Open[T](m, network)
}
