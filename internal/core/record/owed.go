package record

import (
	"slices"
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// Owed returns the entries that a reader of s must write back to a node that returned shown. Once a quorum is owed
// nothing, no later read returns less, or a later time.
//
// A node needs no timestamps for a statement if its own timestamp is no later than the second that s shows. Any
// later quorum shares f+1 honest nodes with this one, and so has f+1 timestamps that are that early.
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
		// Nodes accept a retired node's timestamps only from each other, except those that show that a claim still
		// needs their own.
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
