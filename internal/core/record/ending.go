package record

import (
	"maps"
	"slices"

	"baton/internal/core/digest"
	"baton/internal/core/epoch"
	"baton/internal/core/statement"
)

// size returns that of an epoch in which one of the set's entries was signed.
func (s *Set) size(in statement.Epoch) epoch.Size {
	net, err := s.net.At(in)
	if err != nil { // a store that is newer than the network's file: no count is enough
		return epoch.Size{Nodes: MaxEntries, Faulty: MaxEntries}
	}
	return net.Size()
}

// checkQuorum checks the votes of an entry.
func (s *Set) checkQuorum(it *item) error {
	offer, isOffer := it.body.(statement.Offer)
	if !isOffer && s.admitted != nil {
		offer = s.admitted.Offer
	}
	vote := statement.Vote{Delivery: s.id, For: it.hash, Epoch: statement.VotedIn(it.Votes)}
	voters, err := offer.Voters(s.net, vote.Epoch)
	if err != nil {
		return err
	}
	return checkVotes(voters, vote.Epoch, it.Votes, vote)
}

// An ending is what the votes to release add up to. A release has q-f votes of honest
// nodes, and a reason that so many give stands against what the sender adds afterwards.
type ending struct {
	release             statement.Release
	delivered, timedOut bool
	lapsed              bool // its time ran out while it was lent
}

// ending counts each epoch's votes apart.
func (s *Set) ending() (end ending) {
	end.lapsed = s.lapsed()
	votes := map[statement.Epoch][]*item{}
	for _, it := range s.frame().common {
		if it.kind() == kindRelease {
			votes[it.epoch] = append(votes[it.epoch], it)
		}
	}
	for _, in := range slices.Sorted(maps.Keys(votes)) {
		var release statement.Release
		reasons := map[statement.Reason]int{}
		for _, it := range votes[in] {
			release = append(release, it.Statement)
			reasons[it.body.(statement.ReleaseVote).Reason]++
		}
		size := s.size(in)
		if len(release) >= size.Quorum() {
			end.release = release[:size.Quorum()]
		}
		honest := size.Quorum() - size.Faulty
		end.delivered = end.delivered || reasons[statement.Delivered] >= honest
		end.timedOut = end.timedOut || reasons[statement.Expired]+reasons[statement.Abandoned] >= honest
	}
	return end
}

// lastTerms returns the highest Seq of terms that count. Later ones came after the release, which
// more voters say than may lie or have missed them, and their sender was told that it failed.
func (s *Set) lastTerms(outline []*item) int {
	seen, last := map[statement.Epoch][]int{}, MaxSeq
	for _, it := range outline {
		if vote, ok := it.body.(statement.ReleaseVote); ok {
			seen[it.epoch] = append(seen[it.epoch], vote.Seen)
		}
	}
	for in, seqs := range seen {
		if size := s.size(in); len(seqs) >= size.Quorum() {
			last = min(last, slices.Sorted(slices.Values(seqs))[size.Witnesses()-1])
		}
	}
	return last
}

// tooLate reports whether it is a change of terms that does not count.
func (r *Record) tooLate(it *item) bool {
	return (it.kind() == kindTerms || it.kind() == kindAmendment) && it.seq > r.lastTerms
}

// straddles reports whether s, a union of views that hold these entries, may have a release without what
// led to it. Some nodes may have answered before the last receipt, and one that lacks it after the release.
func (s *Set) straddles(views []map[digest.Hash]bool) bool {
	release := s.ending().release
	if release == nil {
		return false
	}
	votes := slices.DeleteFunc(slices.Clone(s.frame().common), func(it *item) bool { return it.kind() != kindRelease || it.epoch != release.Epoch() })
	after := 0
	for _, held := range views {
		if shown := slices.DeleteFunc(slices.Clone(votes), func(it *item) bool { return !held[it.hash] }); len(shown) >= len(release) {
			after++
		}
	}
	return after < s.size(release.Epoch()).Witnesses()
}

// Ending reports whether the node votes for no more promises: it has voted to
// release, or has taken over from an epoch that may have released the delivery.
func (rs ReplicaState) Ending() bool { return rs.Inherited || rs.Set.releaseOf(rs.Node) != nil }

// Seconded reports whether more nodes of one epoch, from since on, have voted to release than may lie.
// That shows as well as a sounding that the release was due.
func (s *Set) Seconded(since statement.Epoch) bool {
	voters := map[statement.Epoch]int{}
	for _, it := range s.frame().common {
		if it.kind() == kindRelease && it.epoch >= since {
			if voters[it.epoch]++; voters[it.epoch] > s.size(it.epoch).Faulty {
				return true
			}
		}
	}
	return false
}

// Forges reports whether news would end the delivery by the votes of an epoch before
// b.Epoch, though that epoch's nodes handed over no such ending. It takes their keys.
func (rs ReplicaState) Forges(news *Set) bool {
	if rs.Epoch <= epoch.First || news == rs.Set || !rs.awaitsNoRelease() {
		return false
	}
	release := rs.Set.Merge(news).ending().release
	return release != nil && release.Epoch() < rs.Epoch
}

func (rs ReplicaState) awaitsNoRelease() bool { return !rs.Inherited && rs.Set.ending().release == nil }

// Revives reports whether news has a vote to release by a node that has retired, which no epoch has handed over.
// Two nodes that each took a few of those would show a reader a release.
func (rs ReplicaState) Revives(news *Set) bool {
	present := rs.Set.net.Newest()
	if present.Epoch == epoch.First || !rs.awaitsNoRelease() {
		return false
	}
	for it := range news.outline.since(&rs.Set.outline.table) {
		if (it.kind() == kindRelease || it.kind() == kindExpiry) && !present.IsRecordNode(it.author) {
			return true
		}
	}
	return false
}
