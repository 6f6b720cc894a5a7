package identity

import (
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"

	"baton/internal/core/digest"
)

// A Roll proves the one random value that a key gives for an input. Nobody else
// can foresee the value, and unlike a signature its owner can't vary it. It is a
// proof of RFC 9381's ECVRF-EDWARDS25519-SHA512-ELL2.
type Roll [ecvrf.ProofSize]byte

// Roll returns k's roll for input.
func (k *Key) Roll(input digest.Hash) Roll {
	// A signature and a roll derive their nonces alike, from the key and 32 bytes.
	// Added randomness keeps the two apart, and leaves the value as it is.
	proof, err := ecvrf.ProveWithAddedRandomness(nil, []byte(k.signing), input[:])
	if err != nil {
		panic(err) // crypto/rand does not fail
	}
	return Roll(proof)
}

// Rolled returns the value of roll, if it is c's for input.
func (c Card) Rolled(input digest.Hash, roll Roll) (value digest.Hash, ok bool) {
	ok, output := ecvrf.Verify(c.Signing[:], roll[:], input[:])
	copy(value[:], output)
	return value, ok
}
