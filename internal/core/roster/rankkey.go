package roster

import "baton/internal/core/digest"

// A RankKey places a volunteer in every ranking. All its relays have the same.
type RankKey [16]byte

// NameRankKey returns the rank key of a volunteer whose invite is of format 1.
func NameRankKey(volunteer string) RankKey {
	hash := digest.Sum("rank key of a name", []byte(volunteer))
	return RankKey(hash[:])
}
