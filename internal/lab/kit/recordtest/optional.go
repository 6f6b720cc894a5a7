package recordtest

import (
	"slices"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
)

// WithOptional signs m again with encoded fields after its body, as a later version may.
func WithOptional(author *identity.Key, network identity.ID, m signed.Message, fields []byte) signed.Message {
	m.Body = slices.Concat(m.Body, fields)
	hash := m.Hash()
	m.Signature = author.Sign(digest.Sum("signature", network[:], hash[:]))
	return m
}
