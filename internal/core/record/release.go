package record

import (
	"maps"
	"math"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// Never is the deadline of something that will not happen unless the record changes.
const Never = time.Duration(math.MaxInt64)

// leastLapse keeps a proposal open over many round trips at any time scale.
const leastLapse = time.Minute

// lapse is the time after which a silent upload is abandoned and an open proposal is given up. It also limits the
// extension by leases.
func (s *Set) lapse() time.Duration { return max(s.net.Timers.Abandon, leastLapse) }

// ReleaseVote returns the node's own vote to release in rs.Epoch, or nil.
func (rs ReplicaState) ReleaseVote() *signed.Message {
	for _, it := range rs.Set.frame().common {
		if it.kind() == kindRelease && it.author == rs.Node && it.epoch == rs.Epoch {
			return &it.Statement
		}
	}
	return nil
}

// releaseOf returns the first vote to release that node gave, or nil.
func (s *Set) releaseOf(node identity.ID) (first *item) {
	for _, it := range s.frame().common {
		if it.kind() == kindRelease && it.author == node && (first == nil || it.epoch < first.epoch) {
			first = it
		}
	}
	return first
}

// Late reports whether the node voted to release, inherited such votes or signed its expiry, before it knew of a
// promise among entries. If so, the sender must not count on this node's having stored them.
func (rs ReplicaState) Late(entries []Entry) bool {
	own := rs.Set.releaseOf(rs.Node)
	return (rs.Ending() || len(rs.Overdue) > 0) && slices.ContainsFunc(entries, func(e Entry) bool {
		it, err := parse(e)
		return err == nil && rs.Set.promises(it) && (rs.Inherited || own != nil && it.seq > own.body.(statement.ReleaseVote).Seen || slices.Contains(rs.Overdue, it.hash))
	})
}

// promises reports whether the item may oblige the relays to keep the data longer. A revocation does so if it
// revokes a recipient who has signed.
func (s *Set) promises(it *item) bool {
	if revocation, ok := it.body.(statement.Revoke); ok {
		return len(s.among(revocation.Revoked, func(line Recipient) bool { return line.State == Complete })) > 0
	}
	return it.kind() == kindCertificate || it.kind() == kindRecipients || it.kind() == kindTerms || it.kind() == kindAmendment || it.kind() == kindLoan
}

// Due returns the vote to release that the node may sign at now. ok is true only if the release is due whether or
// not the open proposals take effect.
func (rs ReplicaState) Due(now time.Duration) (vote statement.ReleaseVote, ok bool) {
	rs = rs.Lapse(now)
	at, reason := rs.deadline()
	if at > now || rs.lent() {
		return vote, false
	}
	vote = statement.ReleaseVote{Delivery: rs.Set.id, Reason: reason, Epoch: rs.Epoch}
	for _, it := range rs.known() {
		if _, numbered := budgets[it.kind()]; numbered {
			vote.Seen = max(vote.Seen, it.seq)
		}
	}
	return vote, true
}

// Release returns rs with the node's signed vote to release, if the node has voted before or may vote at now.
func (rs ReplicaState) Release(key *identity.Key, now time.Duration) (_ ReplicaState, voted bool) {
	if rs.ReleaseVote() != nil {
		return rs, true
	}
	vote, due := rs.Due(now)
	if !due {
		return rs, false
	}
	return rs.Lapse(now).Merge(rs.Set.signedHere(signed.Sign(key, rs.Set.net.ID, vote)), now), true
}

// Wake returns the earliest time at which the release may become due if the record does not change, or [Never].
func (rs ReplicaState) Wake() time.Duration {
	at, _ := rs.deadline()
	for _, p := range rs.Open {
		at = min(at, rs.lapsesAt(p))
	}
	return at
}

// Lapse returns rs without the proposals that have been open for as long as it takes to abandon an upload. If
// their sender comes back, [ReplicaState.Late] still protects it.
func (rs ReplicaState) Lapse(now time.Duration) ReplicaState {
	lapses := func(p Proposal) bool { return rs.lapsesAt(p) <= now }
	if !slices.ContainsFunc(rs.Open, lapses) {
		return rs
	}
	lapsed := map[signed.Kind]int{}
	maps.Copy(lapsed, rs.Lapsed)
	for _, p := range rs.Open {
		if it, err := parse(Entry{Statement: p.Statement}); err == nil && lapses(p) {
			lapsed[it.kind()] += it.cost()
			if IsEdit(it.kind()) {
				rs.Forsaken = append(slices.Clip(rs.Forsaken), p)
			}
		}
	}
	rs.Lapsed = lapsed
	return rs.without(lapses)
}

func (rs ReplicaState) lapsesAt(p Proposal) time.Duration {
	// Forgetting a bid could give its link two owners, and a seal its delivery two roots. Neither holds back a release.
	if p.Statement.Kind == kindLinkClaim || p.Statement.Kind == kindSeal {
		return Never
	}
	return after(p.Since, rs.Set.lapse())
}

func (rs ReplicaState) deadline() (time.Duration, statement.Reason) {
	actual := rs.Set.head()
	if actual == nil {
		return Never, ""
	}
	if actual.Release != nil && actual.Release.Epoch() < rs.Epoch { // relays need a release of the current epoch
		return 0, statement.Reason(actual.State)
	}
	open := rs.proposals()
	if actual.Cancelled {
		if actual.State == Delivered && rs.Set.with(open).head().allSigned() {
			return 0, statement.Delivered
		}
		return 0, statement.Cancelled
	}
	known := slices.Concat(rs.Set.frame().common, open)
	if actual.Certificate == nil {
		if slices.ContainsFunc(known, func(it *item) bool { return it.kind() == kindCertificate }) {
			return Never, ""
		}
		if rs.Unwanted {
			return 0, statement.Abandoned
		}
		return after(rs.Heard, rs.Set.net.Timers.Abandon), statement.Abandoned
	}
	slices.SortFunc(known, compareItems)
	expiry := rs.extendedByLease(rs.expiry(actual, known))
	if slices.ContainsFunc(open, func(it *item) bool { return it.kind() == kindRevoke }) { // it is not yet settled who must sign
		return expiry, statement.Expired
	}
	hope := rs.Set.with(open)
	keep, hoped := rs.longestKeep(actual, known), hope.head()
	expiry = min(expiry, rs.extendedByLease(rs.excusedExpiry(hope, keep)))
	if actual.allSigned() && hoped.allSigned() {
		return min(expiry, rs.extendedByLease(max(after(rs.Settled, keep), rs.replacedBy()))), statement.Delivered
	}
	return expiry, statement.Expired
}

// with returns s as it would be if some open proposals took effect.
func (s *Set) with(open []*item) *Set {
	hope := s.draft()
	for _, it := range open {
		hope.put(it)
	}
	return hope
}

func after(start, wait time.Duration) time.Duration { return start + min(wait, Never-max(start, 0)) }

// CheckReleaseVote reports whether m is voter's vote to release a delivery, in net's epoch.
func CheckReleaseVote(net *network.Network, m signed.Message, voter identity.ID, id delivery.ID) error {
	it, err := parse(Entry{Statement: m})
	if err != nil {
		return err
	}
	if it.kind() != kindRelease || it.author != voter || it.delivery != id || it.epoch != net.Epoch {
		return fault.Integrity.Errorf("not the vote of %s to release delivery %s", voter.Short(), id.Short())
	}
	return m.Verify(net.ID)
}
