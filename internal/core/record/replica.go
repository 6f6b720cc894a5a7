package record

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// ErrConflict means that a node will never vote for a statement.
var ErrConflict = errors.New("the record node can't vote for it")

// A ReplicaState is all that one record node knows of a delivery: the shared set, and its own notes. Methods that
// change it return a copy.
//
// Every time in it is a reading of the node's own clock, which never runs backwards.
type ReplicaState struct {
	Node  identity.ID
	Epoch statement.Epoch // in which the node votes to release
	Set   *Set
	// Repaid are those of [ReplicaState.Borrowers] that the node knows to be released. Any other holds back the release.
	Repaid []delivery.ID
	Notes
}

// Notes are the part of a [ReplicaState] that is the node's own.
type Notes struct {
	Open    []Proposal    `cbor:",omitempty"`
	Heard   time.Duration // the sender's last sign of life
	Handoff time.Duration // when the node learned of the certificate
	Settled time.Duration // when the node last learned who must sign, or who has
	Amended time.Duration `cbor:",omitempty"` // when the node last learned of a new expiry
	Termed  time.Duration `cbor:",omitempty"` // when the node last learned of a new expiry or keep period
	Fetched time.Duration `cbor:",omitempty"` // when the node last learned of progress that none of Leases stands for
	Leases  []Lease       `cbor:",omitempty"`
	Revoked time.Duration `cbor:",omitempty"` // when the node last learned of a revocation
	Overdue []digest.Hash `cbor:",omitempty"` // the promises that the node learned of after its vote to release, or its expiry
	// Lapsed is how much of each budget is used by proposals that the node no longer waits for. The votes for them
	// stay valid.
	Lapsed map[signed.Kind]int `cbor:",omitempty"`
	// Forsaken are the edits among those proposals. A later edit must still outrank them.
	Forsaken []Proposal `cbor:",omitempty"`

	// PreVotes is the latest pre-vote certificate on which the node has voted to release, or that it has
	// inherited. The tag keeps the name that stores have.
	PreVotes statement.PreVotes `cbor:"Sounding,omitempty"`

	Inherited bool          `cbor:",omitempty"` // an earlier epoch may have released the delivery
	Unwanted  bool          `cbor:",omitempty"` // the network no longer waits for the handoff
	Excused   []identity.ID `cbor:",omitempty"` // the recipients who are not served, and whose invites are withdrawn
	ExcusedAt time.Duration `cbor:",omitempty"` // when the node learned of the last of Excused
}

// A Proposal is a statement that may have a quorum of votes which the node has not seen. The node voted for it, or
// may have done so before it lost its disk.
type Proposal struct {
	_         struct{} `cbor:",toarray"`
	Statement signed.Message
	Since     time.Duration // below zero if it is older than the node's clock
}

// Merge returns rs with the entries of set, learned at now.
func (rs ReplicaState) Merge(set *Set, now time.Duration) ReplicaState {
	old := rs.Set
	if rs.Set = old.Merge(set); rs.Set == old {
		return rs
	}
	certified := old.Certified()
	voted, expired := old.releaseOf(rs.Node) != nil, old.hasExpiry(rs.Node, anyEpoch)
	for _, it := range rs.Set.since(old) {
		if (voted || expired && !it.servesBorrowers(rs.Set.Lineage())) && rs.Set.promises(it) {
			rs.Overdue = append(slices.Clip(rs.Overdue), it.hash)
		}
		if isProposed(it.kind()) {
			rs.Heard = now
		}
		if it.expires != nil || it.keep != nil {
			rs.Termed = now
		}
		if certified && rs.Set.keepsPeriod(it) && old.head().allSigned() {
			continue
		}
		switch it.kind() {
		case kindCertificate:
			if !certified {
				rs.Handoff, rs.Settled = now, now
			}
		case kindRecipients, kindSeal:
			rs.Settled = now
		case kindRevoke:
			rs.Settled, rs.Revoked = now, now
		case kindAmendment:
			if it.expires != nil {
				rs.Amended = now
			}
		case kindProgress:
			rs = rs.reported(it, now)
		case kindComplete, kindLinkClaim: // a claim makes its owner's earlier receipt count for the link too
			if old.rival(it) == nil && !it.isBid() {
				rs.Settled = now
			}
			if it.kind() == kindLinkClaim && slices.ContainsFunc(old.own.group(groupOf(it.owner)), isProgress) { // its owner's progress has come first
				rs = rs.renewed(it.owner, now)
			}
		}
	}
	return rs.without(rs.Set.closes)
}

func (rs ReplicaState) without(drop func(Proposal) bool) ReplicaState {
	rs.Open = slices.DeleteFunc(slices.Clone(rs.Open), drop)
	return rs
}

// Vote returns the state that the node must sync before it signs a vote for the sender's statement m. The caller
// then checks the attachments with [ReplicaState.CheckAttachments]. Its errors are [ErrConflict] and those of
// [Set.Add].
func (rs ReplicaState) Vote(m signed.Message, now time.Duration) (ReplicaState, error) {
	return rs.VoteAll([]signed.Message{m}, now)
}

// VoteAll is like [ReplicaState.Vote], for each of proposals in turn.
func (rs ReplicaState) VoteAll(proposals []signed.Message, now time.Duration) (ReplicaState, error) {
	r, known := rs.Set.head(), rs.known()
	cancelling, spent := rs.Cancelling(), spendingOf(known)
	var open []Proposal
	opened := map[digest.Hash]bool{}
	for _, m := range proposals {
		it, err := rs.proposed(m)
		if err != nil {
			return rs, err
		} else if rs.Set.holds(it) || opened[it.hash] {
			continue
		}
		if rs.tooLateFor(it, r) {
			return rs, fmt.Errorf("%w: the delivery is ending", ErrConflict)
		}
		if cancelling && it.kind() != kindRevoke && it.kind() != kindLoan && rs.Set.promises(it) {
			return rs, fmt.Errorf("%w: a cancellation may yet take effect", ErrConflict)
		}
		if err := cmp.Or(checkRoot(it, known), checkVersion(it, known), rs.Set.checkHouse(it), rs.Set.checkBudget(spent, it, rs.Lapsed[it.kind()])); err != nil {
			return rs, err
		}
		spent.add(it)
		open, known, opened[it.hash] = append(open, Proposal{Statement: m, Since: now}), append(known, it), true
	}
	if len(open) > 0 {
		rs = rs.without(func(p Proposal) bool { return opened[p.Statement.Hash()] })
		rs.Open, rs.Heard = append(rs.Open, open...), now
	}
	return rs, nil
}

// Adopt returns rs with those of a peer's open proposals that the sender signed.
// A starting node adopts them all, in case it voted for one and forgot.
//
// ages says how long the peer has had each, unless the peer is of an earlier version. A proposal keeps its age, and
// an edit that has lapsed here stays so. Otherwise nodes that restart in turn could pass it round for good.
func (rs ReplicaState) Adopt(proposals []signed.Message, ages []time.Duration, now time.Duration) ReplicaState {
	spent := spendingOf(rs.known())
	for _, p := range rs.Forsaken {
		spent.counted[p.Statement.Hash()] = true
	}
	rs.Open = slices.Clone(rs.Open)
	for i, m := range proposals {
		since := now
		if i < len(ages) {
			since -= min(max(ages[i], 0), rs.Set.lapse())
		}
		if _, err := parseForVote(m); err != nil {
			continue // only a later version can read it, so this node never voted for it
		}
		if bid, err := rs.claimed(m); err == nil {
			rs = rs.withBid(bid, now)
			continue
		}
		it, err := rs.proposed(m)
		if err != nil {
			break // the peer is breaking the rules
		}
		if !spent.counted[it.hash] && rs.Set.checkBudget(spent, it, 0) == nil {
			spent.add(it)
			rs.Open = append(rs.Open, Proposal{Statement: m, Since: since})
		}
	}
	return rs
}

// Aged returns the open proposals and their ages at now, for a peer's [ReplicaState.Adopt].
func (rs ReplicaState) Aged(now time.Duration) (proposals []signed.Message, ages []time.Duration) {
	for _, p := range rs.Open {
		proposals, ages = append(proposals, p.Statement), append(ages, now-p.Since)
	}
	return proposals, ages
}

func (rs ReplicaState) proposed(m signed.Message) (*item, error) {
	if _, votable := budgets[m.Kind]; !votable {
		return nil, fault.Integrity.Errorf("a %.32q message is not put to the vote", m.Kind)
	}
	it, err := parseForVote(m)
	if err != nil {
		return nil, err
	}
	return it, rs.Set.checkStatement(it)
}

// parseForVote refuses the optional fields that a reader would skip, since a node votes only for what it understands.
func parseForVote(m signed.Message) (*item, error) {
	it, err := parse(Entry{Statement: m})
	if err != nil {
		return nil, cmp.Or(signed.CheckKnown(m), err)
	}
	return it, signed.CheckTaken(m, it.body)
}

// known returns the outline's statements, and then the open ones.
func (rs ReplicaState) known() []*item {
	return append(slices.SortedFunc(rs.Set.outline.all(), compareItems), rs.proposals()...)
}

// proposals returns the sender's statements that are open.
func (rs ReplicaState) proposals() (items []*item) {
	for _, p := range rs.Open {
		if p.Statement.Kind == kindLinkClaim {
			continue
		}
		if it, err := parse(Entry{Statement: p.Statement}); err == nil {
			items = append(items, it)
		}
	}
	return items
}

// checkRoot allows a delivery one root. The same seal may be signed again under another number, which a sender
// does if it was killed and resumes.
func checkRoot(it *item, known []*item) error {
	var root digest.Hash
	switch b := it.body.(type) {
	case statement.Seal:
		root = b.Root
	case statement.Certificate:
		root = b.Root
	default:
		return nil
	}
	sealed := false
	for _, k := range known { // those in effect come first
		if seal, ok := k.body.(statement.Seal); ok {
			if sealed = true; seal.Root != root {
				return fmt.Errorf("%w: the delivery is sealed with another root", ErrConflict)
			}
			if len(k.Votes) > 0 { // a node may adopt several open seals, and any of them may have a quorum
				return nil
			}
		}
	}
	if it.kind() == kindCertificate && !sealed {
		return fmt.Errorf("%w: the seal", ErrContext)
	}
	return nil
}
