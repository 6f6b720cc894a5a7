package roster

import "baton/internal/core/digest"

// A RankKey places a volunteer in every ranking. The record nodes draw it when the
// first of its relays joins, and all its relays have the same.
type RankKey [16]byte

// NameRankKey stands in for the rank key in an entry that format 1 saved, until
// its relay checks in again.
func NameRankKey(volunteer string) RankKey {
	hash := digest.Sum("rank key of a name", []byte(volunteer))
	return RankKey(hash[:])
}
