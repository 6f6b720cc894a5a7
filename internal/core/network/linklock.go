package network

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/base32"
	"regexp"
	"strings"

	"golang.org/x/text/unicode/norm"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
)

const (
	lockNonceBytes = 12
	// A passphrase has 100 random bits, which nobody can guess. So its key needs no slow hash.
	passphraseGroups, groupChars = 5, 4
)

var (
	// ErrLinkLocked means that a link needs its passphrase.
	ErrLinkLocked = fault.Usage.Errorf("the link needs a passphrase, which the sender passes on separately")

	errWrongPassphrase = fault.Usage.Errorf("that is not this link's passphrase: one has %d groups of %d letters and digits, and each link has its own", passphraseGroups, groupChars)

	// This is Crockford's alphabet, which has no letter that looks like a digit.
	passphraseEncoding = base32.NewEncoding("0123456789abcdefghjkmnpqrstvwxyz")
	lookAlikes         = strings.NewReplacer("o", "0", "i", "1", "l", "1")
	notAlphanumeric    = regexp.MustCompile(`[^\pL\pN]+`)
)

// NewPassphrase writes a secret as groups that can be read out.
func NewPassphrase(secret digest.Hash) string {
	chars, groups := passphraseEncoding.EncodeToString(secret[:]), make([]string, passphraseGroups)
	for i := range groups {
		groups[i] = chars[i*groupChars:][:groupChars]
	}
	return strings.Join(groups, "-")
}

// lockOf returns the cipher for a passphrase. It ignores case, and the separators between the groups.
func lockOf(passphrase string, nonce []byte) cipher.AEAD {
	plain := lookAlikes.Replace(notAlphanumeric.ReplaceAllString(strings.ToLower(norm.NFKC.String(passphrase)), ""))
	key := digest.Sum("link lock", nonce, []byte(plain))
	block, _ := aes.NewCipher(key[:]) // the sizes are right
	lock, _ := cipher.NewGCM(block)
	return lock
}

// LockedSecret is [DeliveryLink.Secret] under a passphrase from [NewPassphrase].
// Alone it names neither the delivery nor the network.
func (l DeliveryLink) LockedSecret(passphrase string) string {
	plain := l.packed()
	hash := digest.Sum("link nonce", plain) // which has the link's seed, and so tells nothing
	nonce := hash[:lockNonceBytes:lockNonceBytes]
	return linkForm.write(lockedLink, codec.Encode(lockOf(passphrase, nonce).Seal(nonce, nonce, plain, nil)))
}

// UnlockLink returns the link in text as one that needs no passphrase. It returns text itself if that has no locked link.
func UnlockLink(text, passphrase string) (string, error) {
	format, body, _ := linkForm.read(text) // whoever parses text reports what is wrong with it
	if format != lockedLink {
		return text, nil
	}
	sealed, err := codec.Decode[[]byte](body)
	if err != nil || len(sealed) < LinkLockBytes {
		return "", fault.Usage.Errorf("the link is malformed")
	} else if passphrase == "" {
		return "", ErrLinkLocked
	}
	nonce := sealed[:lockNonceBytes]
	plain, err := lockOf(passphrase, nonce).Open(nil, nonce, sealed[lockNonceBytes:], nil)
	if err != nil {
		return "", errWrongPassphrase
	}
	unlocked := linkForm.write(shortLink, codec.Encode(plain))
	if doors := doorsIn(text); doors != nil {
		return withDoors(doors, unlocked), nil
	}
	return unlocked, nil
}
