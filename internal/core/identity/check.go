package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hpke"

	"filippo.io/edwards25519"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
)

// Verify reports whether sig is c's signature on hash. It accepts any key, since what format 1 stored must stay
// valid. [Card.Check] guards each place where a new key is accepted.
func (c Card) Verify(hash digest.Hash, sig Signature) bool {
	return ed25519.Verify(c.Signing[:], hash[:], sig[:])
}

// Check refuses a signing key that is not the one encoding of a point of large
// order. Anyone can sign for a point of small order, so its owner could deny everything.
func (c Card) Check() error {
	point, err := new(edwards25519.Point).SetBytes(c.Signing[:])
	if err != nil || !bytes.Equal(point.Bytes(), c.Signing[:]) || point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return fault.Integrity.Errorf("the signing key of %s is malformed, or one for which anyone can sign", c.ID().Short())
	}
	return nil
}

// Check is [Card.Check], and also refuses a key for which nothing can be wrapped.
func (p Public) Check() error {
	key, err := KEM().NewPublicKey(p.Wrapping)
	if err == nil { // only a trial shows that its X25519 half is of small order
		_, _, err = hpke.NewSender(key, hpke.HKDFSHA256(), hpke.ExportOnly(), nil)
	}
	if err != nil {
		return fault.Integrity.Errorf("the wrapping key of %s is unusable: %w", p.Card().ID().Short(), err)
	}
	return p.Card().Check()
}
