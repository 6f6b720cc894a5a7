package record

import (
	"slices"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
)

// EditsBy returns author's edits among statements, with their timestamps. undone says that s outranks one of them.
func (s *Set) EditsBy(author identity.ID, statements []digest.Hash) (entries []Entry, undone bool) {
	u, asked := s.Unsettled(nil), map[digest.Hash]bool{}
	for _, hash := range statements {
		asked[hash] = true
	}
	var edits []*item
	for it := range s.outline.all() {
		if it.author != author || !asked[it.hash] || !isEdit(it.kind()) {
			continue
		}
		edits, entries = append(edits, it), append(entries, it.Entry)
		reversed := func(id identity.ID) bool { return u.named[id] > u.revoked[id] == (it.kind() == kindRevoke) }
		undone = undone || slices.ContainsFunc(it.parties(), reversed) || it.expires != nil && u.expires > it.seq || it.keep != nil && u.keep > it.seq
	}
	return append(entries, s.Timestamps(timestampedIn(edits))...), undone
}
