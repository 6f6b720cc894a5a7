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

// Never is the time of what will not happen unless the record changes.
const Never = time.Duration(math.MaxInt64)

// leastLapse keeps a proposal open over many round trips at any time scale.
const leastLapse = time.Minute

// lapse is the silence that ends an upload, an open proposal, or a download's overtime.
func (s *Set) lapse() time.Duration { return max(s.net.Timers.Abandon, leastLapse) }

// ReleaseVote returns the node's own vote to release in b.Epoch, or nil.
func (b Ballot) ReleaseVote() *signed.Message {
	for _, it := range b.Set.frame().common {
		if it.kind() == kindRelease && it.author == b.Node && it.epoch == b.Epoch {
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

// Late reports whether the node voted to release, or inherited such votes, before
// it knew of a promise among entries. Its having stored them then proves nothing to their sender.
func (b Ballot) Late(entries []Entry) bool {
	own := b.Set.releaseOf(b.Node)
	return b.Ending() && slices.ContainsFunc(entries, func(e Entry) bool {
		it, err := parse(e)
		return err == nil && b.Set.promises(it) && (b.Inherited || it.seq > own.body.(statement.ReleaseVote).Seen || slices.Contains(b.Overdue, it.hash))
	})
}

// promises reports whether it may oblige the relays to keep the data longer. A revocation
// does if it takes away a receipt.
func (s *Set) promises(it *item) bool {
	if revocation, ok := it.body.(statement.Revoke); ok {
		return len(s.among(revocation.Revoked, func(line Recipient) bool { return line.State == Complete })) > 0
	}
	return it.kind() == kindCertificate || it.kind() == kindRecipients || it.kind() == kindTerms || it.kind() == kindAmendment || it.kind() == kindLoan
}

// Due returns the vote that the node may sign at now to release the delivery.
// It may only if the release is due however its open proposals end.
func (b Ballot) Due(now time.Duration) (vote statement.ReleaseVote, ok bool) {
	b = b.Lapse(now)
	at, reason := b.deadline()
	if at > now || b.lent() {
		return vote, false
	}
	vote = statement.ReleaseVote{Delivery: b.Set.id, Reason: reason, Epoch: b.Epoch}
	for _, it := range b.known() {
		if _, numbered := budgets[it.kind()]; numbered {
			vote.Seen = max(vote.Seen, it.seq)
		}
	}
	return vote, true
}

// Release returns b with the node's vote to release, signed by its key, if it
// has voted before or may at now.
func (b Ballot) Release(key *identity.Key, now time.Duration) (_ Ballot, voted bool) {
	if b.ReleaseVote() != nil {
		return b, true
	}
	vote, due := b.Due(now)
	if !due {
		return b, false
	}
	return b.Lapse(now).Merge(b.Set.signedHere(signed.Sign(key, b.Set.net.ID, vote)), now), true
}

// Wake returns the earliest time at which [Ballot.Due] may hold with no
// further news, or [Never].
func (b Ballot) Wake() time.Duration {
	at, _ := b.deadline()
	for _, p := range b.Open {
		at = min(at, b.lapsesAt(p))
	}
	return at
}

// Lapse returns b without the proposals that their sender has left open for as
// long as ends an upload. [Ballot.Late] still guards a sender that returns.
func (b Ballot) Lapse(now time.Duration) Ballot {
	lapses := func(p Proposal) bool { return b.lapsesAt(p) <= now }
	if !slices.ContainsFunc(b.Open, lapses) {
		return b
	}
	lapsed := map[signed.Kind]int{}
	maps.Copy(lapsed, b.Lapsed)
	for _, p := range b.Open {
		if it, err := parse(Entry{Statement: p.Statement}); err == nil && lapses(p) {
			lapsed[it.kind()] += it.cost()
			if isEdit(it.kind()) {
				b.Forsaken = append(slices.Clip(b.Forsaken), p)
			}
		}
	}
	b.Lapsed = lapsed
	return b.without(lapses)
}

func (b Ballot) lapsesAt(p Proposal) time.Duration {
	// Forgetting a bid could give its link two owners, and a seal its delivery two roots. Neither holds back a release.
	if p.Statement.Kind == kindLinkClaim || p.Statement.Kind == kindSeal {
		return Never
	}
	return after(p.Since, b.Set.lapse())
}

func (b Ballot) deadline() (time.Duration, statement.Reason) {
	actual := b.Set.head()
	if actual == nil {
		return Never, ""
	}
	if actual.Release != nil && actual.Release.Epoch() < b.Epoch { // relays need it anew
		return 0, statement.Reason(actual.State)
	}
	if actual.Cancelled {
		return 0, actual.reason(statement.Cancelled)
	}
	open := b.proposals()
	known := slices.Concat(b.Set.frame().common, open)
	if actual.Certificate == nil {
		if slices.ContainsFunc(known, func(it *item) bool { return it.kind() == kindCertificate }) {
			return Never, ""
		}
		if b.Unwanted {
			return 0, statement.Abandoned
		}
		return after(b.Heard, b.Set.net.Timers.Abandon), statement.Abandoned
	}
	slices.SortFunc(known, compareItems)
	expiry := b.overtime(b.expiry(actual, known))
	if slices.ContainsFunc(open, func(it *item) bool { return it.kind() == kindRevoke }) { // who is awaited is not settled
		return expiry, statement.Expired
	}
	hope := b.Set.draft()
	for _, it := range open {
		hope.put(it)
	}
	keep, hoped := b.longestKeep(actual, known), hope.head()
	expiry = min(expiry, b.overtime(b.excusedExpiry(hope, keep)))
	if actual.allSigned() && hoped.allSigned() {
		return min(expiry, b.overtime(max(after(b.Settled, keep), b.replacedBy()))), statement.Delivered
	}
	return expiry, statement.Expired
}

// reason returns why r is released. Delivered outranks all else.
func (r *Record) reason(otherwise statement.Reason) statement.Reason {
	if r.State == Delivered {
		return statement.Delivered
	}
	return otherwise
}

func after(start, wait time.Duration) time.Duration { return start + min(wait, Never-start) }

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
