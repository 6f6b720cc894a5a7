package record

import (
	"maps"
	"slices"

	"baton/internal/core/digest"
	"baton/internal/core/epoch"
	"baton/internal/core/statement"
)

// size returns the size of an epoch in which one of the set's entries was signed.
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

// An ending is the outcome of the votes to release. A release has q-f votes of honest nodes. If that many votes
// give one reason, the reason holds whatever the sender adds afterwards.
type ending struct {
	release             statement.Release
	delivered, timedOut bool
	lapsed              bool // the delivery expired while its data was lent
}

// ending returns the outcome of the votes to release. Each epoch's votes are counted separately.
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

// lastTerms returns the highest Seq at which a change of terms counts. A later change came after the release, and
// its sender was told that it failed. To show that, more voters must have lacked the change than may lie or have
// missed it.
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

// tooLate reports whether the item is a change of terms that does not count.
func (r *Record) tooLate(it *item) bool {
	return (it.kind() == kindTerms || it.kind() == kindAmendment) && it.seq > r.lastTerms
}

// straddles reports whether s, the union of some views, may have a release without the statements that led to it.
// That can happen if some nodes answered before the last receipt, and a node that lacks the receipt answered after
// the release. views has the hashes that each view holds.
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

// Misses reports whether news has a promise or a revocation that the node lacks, and for which it would no longer vote.
func (rs ReplicaState) Misses(news *Set) bool {
	if news.SameOutline(rs.Set) || rs.Set.admitted == nil {
		return false
	}
	r := rs.Set.head()
	return slices.ContainsFunc(news.since(rs.Set), func(it *item) bool {
		return !rs.Set.holds(it) && (it.kind() == kindRevoke || rs.Set.promises(it)) && rs.tooLateFor(it, r)
	})
}

// ChangesRecipients reports whether news names or revokes anyone after the handoff, which can change how s has ended.
func (s *Set) ChangesRecipients(news *Set) bool {
	return !news.SameOutline(s) && s.Certified() && slices.ContainsFunc(news.since(s), func(it *item) bool { return len(it.parties()) > 0 })
}

// Seconded reports whether more than f nodes of one epoch, no earlier than since, have voted to release. That
// proves that the release was due, just as a pre-vote certificate does.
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

// Forges reports whether news would release the delivery by votes of an epoch before rs.Epoch, although that
// epoch's nodes handed over no such release. Only someone with their keys can make such votes.
func (rs ReplicaState) Forges(news *Set) bool {
	if rs.Epoch <= epoch.First || news == rs.Set || !rs.awaitsNoRelease() {
		return false
	}
	release := rs.Set.Merge(news).ending().release
	return release != nil && release.Epoch() < rs.Epoch
}

func (rs ReplicaState) awaitsNoRelease() bool { return !rs.Inherited && rs.Set.ending().release == nil }

// Revives reports whether news has a retired node's vote to release that no epoch has handed over. If two nodes
// each accepted a few such votes, together they would show a reader a release.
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
