package network

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"slices"
	"strings"

	"golang.org/x/crypto/argon2"
	"golang.org/x/text/unicode/norm"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
)

// The cost of one guess at a passphrase, with Argon2id.
const (
	lockPasses    = 3
	lockKiB       = 128 << 10
	lockLanes     = 4
	lockSaltBytes = 12

	lockNonceBytes = 12
	lockedBytes    = lockSaltBytes + lockNonceBytes + 1 + aes.BlockSize // beside the body: the format and the tag
)

var errWrongPassphrase = errors.New("the link's passphrase is wrong")

type lockSalt [lockSaltBytes]byte

// A LinkLock encrypts whole links under a passphrase, so that a link alone names
// neither its delivery nor its network. All of a delivery's links can share one.
type LinkLock struct {
	salt lockSalt
	aead cipher.AEAD
}

// PlainPassphrase returns a passphrase as it counts, whichever keyboard it was typed on.
func PlainPassphrase(text string) string {
	return strings.Join(strings.Fields(norm.NFKC.String(text)), " ")
}

// NewLinkLock takes a fraction of a second. Nobody may be able to foresee salt.
func NewLinkLock(passphrase string, salt digest.Hash) LinkLock {
	return newLock(passphrase, lockSalt(salt[:]))
}

func newLock(passphrase string, salt lockSalt) LinkLock {
	block, _ := aes.NewCipher(argon2.IDKey([]byte(PlainPassphrase(passphrase)), salt[:], lockPasses, lockKiB, lockLanes, 32)) // the sizes are right
	aead, _ := cipher.NewGCM(block)
	return LinkLock{salt, aead}
}

// Secret is [DeliveryLink.Secret] under the lock. The same link always gives the same word.
func (k LinkLock) Secret(l DeliveryLink) string {
	word := l.word()
	plain := slices.Concat([]byte(word.format), word.body)
	hash := digest.Sum("link nonce", plain) // which has the link's seed, and so tells nothing
	nonce := hash[:lockNonceBytes]
	return linkWord{lockedLink, codec.Encode(k.aead.Seal(slices.Concat(k.salt[:], nonce), nonce, plain, nil))}.text()
}

// lockedChars returns the length of w under a lock.
func lockedChars(w linkWord) int {
	return len(linkWord{lockedLink, codec.Encode(make([]byte, lockedBytes+len(w.body)))}.text())
}

// unlockLink keeps the locks that it derives in locks.
func unlockLink(body []byte, passphrase string, locks map[lockSalt]LinkLock) (linkWord, error) {
	sealed, err := codec.Decode[[]byte](body)
	if err != nil || len(sealed) < lockedBytes {
		return linkWord{}, errors.New("the link is malformed")
	} else if PlainPassphrase(passphrase) == "" {
		return linkWord{}, ErrLinkLocked
	}
	salt, sealed := lockSalt(sealed), sealed[lockSaltBytes:]
	if _, known := locks[salt]; !known {
		locks[salt] = newLock(passphrase, salt)
	}
	plain, err := locks[salt].aead.Open(nil, sealed[:lockNonceBytes], sealed[lockNonceBytes:], nil)
	if err != nil {
		return linkWord{}, errWrongPassphrase
	}
	return linkWord{string(plain[:1]), plain[1:]}, nil
}
