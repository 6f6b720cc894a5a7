package identity

import (
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"log/slog"
	"strings"

	"baton/internal/core/digest"
)

// A Card is the least that proves an id and checks its signatures.
type Card struct {
	_        struct{} `cbor:",toarray"`
	Signing  [ed25519.PublicKeySize]byte
	Wrapping digest.Hash // of the HPKE key, which is 1,216 bytes
}

// ID returns the id that c proves.
func (c Card) ID() ID { return ID(digest.Sum("identity", c.Signing[:], c.Wrapping[:])) }

// A Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

// Public holds both of an identity's public keys in full.
type Public struct {
	_        struct{} `cbor:",toarray"`
	Signing  [ed25519.PublicKeySize]byte
	Wrapping []byte
}

// Card returns p's card.
func (p Public) Card() Card {
	return Card{Signing: p.Signing, Wrapping: digest.Sum("wrapping key", p.Wrapping)}
}

// KEM is the key encapsulation of every identity: ML-KEM-768 with X25519.
func KEM() hpke.KEM { return hpke.MLKEM768X25519() }

// A Seed is the single secret from which all of an identity's keys derive.
type Seed [32]byte

// A Key is an identity's secret keys. It prints as its id, never as a secret,
// and is safe for concurrent use.
type Key struct {
	seed     Seed
	signing  ed25519.PrivateKey
	wrapping hpke.PrivateKey
	card     Card
	id       ID
}

// NewKey makes a new identity.
func NewKey() *Key {
	var seed Seed
	rand.Read(seed[:])
	return FromSeed(seed)
}

// FromSeed returns the identity that seed stands for.
func FromSeed(seed Seed) *Key {
	k := &Key{seed: seed}
	signing, wrapping := k.Derive("signing"), k.Derive("wrapping")
	k.signing = ed25519.NewKeyFromSeed(signing[:])
	var err error
	if k.wrapping, err = KEM().DeriveKeyPair(wrapping[:]); err != nil {
		panic(err) // any 32 bytes give a key
	}
	k.card = k.Public().Card()
	k.id = k.card.ID()
	return k
}

// ParseSecret reads what [Key.Secret] wrote.
func ParseSecret(text string) (*Key, error) {
	body, prefixed := strings.CutPrefix(normalize(text), normalize(secretPrefix+"1"))
	seed, ok := checked(body)
	if !prefixed || !ok {
		return nil, errors.New("not a secret key of format 1, or a damaged one")
	}
	return FromSeed(seed), nil
}

// Secret returns the key as one line of text, to be stored privately.
func (k *Key) Secret() string { return secretPrefix + "1" + strings.ToUpper(withChecksum(k.seed)) }

// Seed returns the key's secret seed.
func (k *Key) Seed() Seed { return k.seed }

// Derive returns a secret that only this identity can compute.
func (k *Key) Derive(purpose string, parts ...[]byte) digest.Hash {
	return digest.Sum("derive "+purpose, append([][]byte{k.seed[:]}, parts...)...)
}

// Sign signs hash.
func (k *Key) Sign(hash digest.Hash) Signature { return Signature(ed25519.Sign(k.signing, hash[:])) }

// Signer returns the signing key, for TLS.
func (k *Key) Signer() ed25519.PrivateKey { return k.signing }

// Unwrapper returns the key that opens what was wrapped for this identity.
func (k *Key) Unwrapper() hpke.PrivateKey { return k.wrapping }

// Public returns both public keys.
func (k *Key) Public() Public {
	return Public{Signing: [32]byte(k.signing[ed25519.SeedSize:]), Wrapping: k.wrapping.PublicKey().Bytes()}
}

// Card returns the identity's card.
func (k *Key) Card() Card { return k.card }

// ID returns the identity's id.
func (k *Key) ID() ID { return k.id }

func (k *Key) String() string { return "key of " + k.id.String() }

// LogValue implements [slog.LogValuer].
func (k *Key) LogValue() slog.Value { return slog.StringValue(k.String()) }
