// Package identity holds the keys of users and nodes, and the ids that name them.
package identity

import (
	"bytes"
	"encoding/base32"
	"strings"
	"unicode"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
)

// An ID names an identity. It is the hash of both public keys, so keys fetched
// from anywhere can be checked against it.
type ID digest.Hash

const (
	idPrefix      = "id"
	secretPrefix  = "BATON-SECRET-"
	checksumBytes = 3
)

var alphabet = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// String returns the form that users exchange. It ends in a checksum.
func (id ID) String() string { return idPrefix + withChecksum(id) }

// Short returns the start of the id, for logs and tables.
func (id ID) Short() string { return id.String()[:12] }

// Compare orders ids by their bytes.
func Compare(a, b ID) int { return bytes.Compare(a[:], b[:]) }

// ParseID reads an id as a person may paste it: in any case, and with spaces
// or invisible characters anywhere. Its errors never repeat a secret key.
func ParseID(text string) (ID, error) {
	if IsSecret(text) {
		return ID{}, fault.Usage.Errorf("that is a secret key, not an id: keep it private, and share what `baton id` prints")
	}
	body, prefixed := strings.CutPrefix(normalize(text), idPrefix)
	id, ok := checked(body)
	if !prefixed || !ok {
		return ID{}, fault.Usage.Errorf("%.80q is not an id: it is mistyped or cut short, since its checksum fails", text)
	}
	return id, nil
}

// IsSecret reports whether text holds a secret key, and so must not be shown.
func IsSecret(text string) bool {
	return strings.Contains(normalize(text), normalize(secretPrefix))
}

// MarshalText implements [encoding.TextMarshaler].
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

func normalize(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, text)
}

func withChecksum(value [32]byte) string {
	sum := digest.Sum("checksum", value[:])
	return alphabet.EncodeToString(append(value[:], sum[:checksumBytes]...))
}

func checked(text string) (value [32]byte, ok bool) {
	raw, err := alphabet.DecodeString(text)
	copy(value[:], raw)
	return value, err == nil && withChecksum(value) == text
}
