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
	timely := map[timestamped]bool{}
	for _, e := range shown {
		if timestamp, ok := timestampIn(e); ok && e.Statement.Author.ID() == node {
			own, date := time.UnixMilli(timestamp.Time), s.dateOf(timestamp.For)
			timely[timestamped{timestamp.For, timestamp.Epoch}] = !own.After(date) || own.Before(roundUp(date))
		}
	}
	entries, _ := s.Brief()
	return slices.DeleteFunc(Lacking(shown, entries), func(e Entry) bool {
		timestamp, ok := timestampIn(e)
		// Nodes take a former one's stamps only from each other, but for those that show a claim to need theirs.
		former := ok && !s.net.Newest().IsRecordNode(e.Statement.Author.ID()) && !s.isUndatedClaim(timestamp.For)
		return former || ok && timely[timestamped{timestamp.For, timestamp.Epoch}]
	})
}

func (s *Set) isUndatedClaim(name digest.Hash) bool {
	it := s.outline.get(name, name)
	return it != nil && it.kind() == kindLinkClaim && s.dateOf(name).IsZero()
}

func timestampIn(e Entry) (timestamp statement.Timestamp, ok bool) {
	if !IsTimestamp(e) {
		return timestamp, false
	}
	timestamp, err := signed.Decode[statement.Timestamp](e.Statement)
	return timestamp, err == nil
}
