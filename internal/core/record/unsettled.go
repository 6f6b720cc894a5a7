package record

import (
	"fmt"
	"slices"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// IsEdit reports whether statements of a kind can undo each other.
func IsEdit(kind signed.Kind) bool {
	return kind == kindRecipients || kind == kindRevoke || kind == kindTerms || kind == kindAmendment || kind == kindCancellation
}

// Unsettled returns the edits for which the node may have voted, and which it has not seen take effect.
func (rs ReplicaState) Unsettled() (edits []signed.Message) {
	for _, p := range slices.Concat(rs.Open, rs.Forsaken) {
		if IsEdit(p.Statement.Kind) && !rs.Set.closes(p) {
			edits = append(edits, p.Statement)
		}
	}
	return edits
}

// Unsettled are a sender's edits that are not on record, and may yet get there: a quorum's votes
// stay good, and one node may have them. A later edit must outrank them.
type Unsettled struct {
	open           []*item
	next           int                   // the next Seq, going by the record alone
	named, revoked map[identity.ID]int   // the highest Seq on record
	expires, keep  int                   // the highest Seq on record that sets each term
	namings        map[identity.ID]*item // each key's naming that counts
	sendHasNamed   bool                  // the send's own namings, whose Seq is the lowest, are on record
}

// Unsettled keeps those of the nodes' proposals that the sender has signed, and that s lacks.
func (s *Set) Unsettled(proposals []signed.Message) Unsettled {
	u := Unsettled{next: s.head().NextSeq, named: map[identity.ID]int{}, revoked: map[identity.ID]int{}, namings: map[identity.ID]*item{}}
	seen := map[digest.Hash]bool{}
	for _, m := range proposals {
		if !IsEdit(m.Kind) || seen[m.Hash()] {
			continue
		}
		if it, err := (ReplicaState{Set: s}).proposed(m); err == nil && !s.holds(it) {
			u.open, seen[it.hash] = append(u.open, it), true
		}
	}
	for it := range s.outline.all() {
		u.sendHasNamed = u.sendHasNamed || it.kind() == kindRecipients && it.seq == 1
		last := u.named
		if it.kind() == kindRevoke {
			last = u.revoked
		}
		for _, id := range it.parties() {
			last[id] = max(last[id], it.seq)
			if other := u.namings[id]; it.kind() == kindRecipients && (other == nil || compareItems(it, other) > 0) {
				u.namings[id] = it
			}
		}
		if it.expires != nil {
			u.expires = max(u.expires, it.seq)
		}
		if it.keep != nil {
			u.keep = max(u.keep, it.seq)
		}
	}
	return u
}

// parties returns the keys that the item names or revokes.
func (it *item) parties() (ids []identity.ID) {
	if revocation, ok := it.body.(statement.Revoke); ok {
		return revocation.Revoked
	}
	for _, l := range it.lines() {
		ids = append(ids, l.key)
	}
	return ids
}

// NextSeq returns the lowest Seq that outranks the record, and all of u but the statements in except.
func (u Unsettled) NextSeq(except ...signed.Message) int {
	own := map[digest.Hash]bool{}
	for _, m := range except {
		own[m.Hash()] = true
	}
	next := u.next
	for _, it := range u.open {
		if !own[it.hash] {
			next = max(next, it.seq+1)
		}
	}
	return next
}

// MayCancel reports whether the delivery may yet be cancelled. Nothing outranks that.
func (u Unsettled) MayCancel() bool { return len(u.Cancellers()) > 0 }

// Cancellers returns the authors of u's cancellations.
func (u Unsettled) Cancellers() (authors []identity.ID) {
	for _, it := range u.open {
		if it.kind() == kindCancellation {
			authors = append(authors, it.author)
		}
	}
	return authors
}

// Cancelling reports whether the node may have voted for a cancellation that it has not seen take effect.
func (rs ReplicaState) Cancelling() bool {
	return slices.ContainsFunc(rs.Unsettled(), func(m signed.Message) bool { return m.Kind == kindCancellation })
}

// MayName reports whether a key that is revoked, or was never named, may yet be named.
func (u Unsettled) MayName(id identity.ID) bool { return u.has(kindRecipients, id, u.revoked[id]+1) }

// MayUndo reports whether a key's latest naming may yet be revoked, or replaced by another.
func (u Unsettled) MayUndo(id identity.ID) bool {
	return u.has(kindRevoke, id, u.named[id]) || u.stands(id) && u.has(kindRecipients, id, u.named[id])
}

func (u Unsettled) stands(id identity.ID) bool { return u.named[id] > u.revoked[id] }

// MayMove reports whether id may yet be named for a team other than team. An empty team means none.
func (u Unsettled) MayMove(id identity.ID, team string) bool {
	return slices.ContainsFunc(u.open, func(it *item) bool {
		naming, ok := it.body.(statement.Recipients)
		return ok && naming.Team != team && it.seq >= u.named[id] && slices.Contains(it.parties(), id)
	})
}

func (u Unsettled) has(kind signed.Kind, id identity.ID, fromSeq int) bool {
	return slices.ContainsFunc(u.open, func(it *item) bool {
		return it.kind() == kind && it.seq >= fromSeq && slices.Contains(it.parties(), id)
	})
}

// checkHouse refuses a naming that would move a key out of the house in which s has it.
func (s *Set) checkHouse(it *item) error {
	naming, ok := it.body.(statement.Recipients)
	if !ok {
		return nil
	}
	r := &s.frame().blank
	for _, id := range it.parties() {
		if at, named := r.index[id]; named && r.Recipients[at].Team != naming.Team && r.Recipients[at].namedAt <= it.seq {
			return fmt.Errorf("%w: %s is named for another house", ErrConflict, id.Short())
		}
	}
	return nil
}
