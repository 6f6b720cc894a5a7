package identity

import (
	"crypto/hpke"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
)

// strict accepts what crypto/ed25519 does, but no key that [Card.Check] refuses.
var strict = &ed25519.Options{Verify: &ed25519.VerifyOptions{AllowSmallOrderR: true, CofactorlessVerify: true}}

// Verify reports whether c's owner signed hash.
func (c Card) Verify(hash digest.Hash, sig Signature) bool {
	return ed25519.VerifyWithOptions(c.Signing[:], hash[:], sig[:], strict)
}

// Check refuses a signing key that is not the one encoding of a point of large
// order. Anyone can sign for a point of small order, so its owner could deny everything.
func (c Card) Check() error {
	encoded := curve.CompressedEdwardsY(c.Signing)
	point, err := new(curve.EdwardsPoint).SetCompressedY(&encoded)
	if err != nil || !encoded.IsCanonicalVartime() || point.IsSmallOrder() {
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
