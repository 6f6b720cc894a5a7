// Package delivery has the names by which every role refers to a delivery and
// its lots.
package delivery

import "baton/internal/core/digest"

// An ID names a delivery. It is the hash of the sender's signed offer.
type ID digest.Hash

// ParseID reads an id's text form.
func ParseID(text string) (ID, error) {
	hash, err := digest.Parse(text)
	return ID(hash), err
}

// Compare orders ids by their bytes.
func Compare(a, b ID) int { return digest.Compare(digest.Hash(a), digest.Hash(b)) }

func (id ID) String() string { return digest.Hash(id).String() }

// Short returns the start of the id, for logs and tables.
func (id ID) Short() string { return id.String()[:12] }

// MarshalText implements [encoding.TextMarshaler].
func (id ID) MarshalText() ([]byte, error) { return digest.Hash(id).MarshalText() }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (id *ID) UnmarshalText(text []byte) error { return (*digest.Hash)(id).UnmarshalText(text) }
