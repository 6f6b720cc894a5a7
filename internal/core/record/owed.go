package record

import (
	"slices"
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// Owed returns what a reader of s must give a node that showed it some entries. Once a
// quorum is owed nothing, no later read returns less, or a later time.
//
// A node needs no stamps on a statement that it has itself stamped by the second that s
// shows. Any later quorum has f+1 honest nodes of this one, and so f+1 stamps that early.
func (s *Set) Owed(node identity.ID, shown []Entry) []Entry {
	timely := map[stamped]bool{}
	for _, e := range shown {
		if stamp, ok := stampIn(e); ok && e.Statement.Author.ID() == node {
			own, date := time.UnixMilli(stamp.Time), s.dateOf(stamp.For)
			timely[stamped{stamp.For, stamp.Epoch}] = !own.After(date) || own.Before(roundUp(date))
		}
	}
	entries, _ := s.Brief()
	return slices.DeleteFunc(Lacking(shown, entries), func(e Entry) bool {
		stamp, ok := stampIn(e)
		// Nodes take a former one's stamps only from each other, but for those that show a claim to need theirs.
		former := ok && !s.net.Newest().IsRecordNode(e.Statement.Author.ID()) && !s.isUndatedClaim(stamp.For)
		return former || ok && timely[stamped{stamp.For, stamp.Epoch}]
	})
}

func (s *Set) isUndatedClaim(name digest.Hash) bool {
	it := s.outline.get(name, name)
	return it != nil && it.kind() == kindLinkClaim && s.dateOf(name).IsZero()
}

func stampIn(e Entry) (stamp statement.Stamp, ok bool) {
	if !IsStamp(e) {
		return stamp, false
	}
	stamp, err := signed.Decode[statement.Stamp](e.Statement)
	return stamp, err == nil
}
