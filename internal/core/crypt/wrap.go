package crypt

import (
	"crypto/hpke"
	"fmt"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
)

// Wrap encrypts k so that only to can open it, and only for one delivery. more goes along with it.
func (k Key) Wrap(to identity.Public, id delivery.ID, more ...byte) ([]byte, error) {
	public, err := identity.KEM().NewPublicKey(to.Wrapping)
	if err != nil {
		return nil, fmt.Errorf("the public key of %s is unusable: %w", to.Card().ID(), err)
	}
	return hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES256GCM(), wrapContext(id), append(k[:], more...))
}

// Unwrap opens a wrapped key and checks it against the offer's commitment.
func Unwrap(wrapped []byte, me *identity.Key, id delivery.ID, commitment digest.Hash) (Key, error) {
	key, _, err := UnwrapMore(wrapped, me, id, commitment)
	return key, err
}

// UnwrapMore is [Unwrap], and also returns what went along with the key.
func UnwrapMore(wrapped []byte, me *identity.Key, id delivery.ID, commitment digest.Hash) (_ Key, more []byte, _ error) {
	raw, err := hpke.Open(me.Unwrapper(), hpke.HKDFSHA256(), hpke.AES256GCM(), wrapContext(id), wrapped)
	if err != nil || len(raw) < len(Key{}) || Key(raw).Commitment() != commitment {
		return Key{}, nil, fault.Integrity.Errorf("the key that the sender wrapped for you is not the one in its offer")
	}
	return Key(raw), raw[len(Key{}):], nil
}

func wrapContext(id delivery.ID) []byte { return append([]byte("baton/1 wrapped key "), id[:]...) }
