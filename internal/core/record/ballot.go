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

// A Ballot is all that one record node knows of a delivery: the shared set, and
// its own notes. Methods that change it return a copy.
//
// Every time in it is a reading of the node's own clock, which never runs back.
type Ballot struct {
	Node  identity.ID
	Epoch statement.Epoch // in which the node votes to release
	Set   *Set
	// Repaid are those of [Ballot.Borrowers] that the node knows to be released. Any other holds back the release.
	Repaid []delivery.ID
	Notes
}

// Notes are the part of a [Ballot] that is the node's own.
type Notes struct {
	Open    []Proposal    `cbor:",omitempty"`
	Heard   time.Duration // the sender's last sign of life
	Handoff time.Duration // when it learned of the certificate
	Settled time.Duration // when it last learned who must sign, or who has
	Amended time.Duration `cbor:",omitempty"` // when it last learned of a new time to expire
	Fetched time.Duration `cbor:",omitempty"` // when it last learned of a download's progress
	Revoked time.Duration `cbor:",omitempty"` // when it last learned of a revocation
	Overdue []digest.Hash `cbor:",omitempty"` // the promises that it learned of after its vote to release
	// Lapsed is what the proposals that it no longer waits for take of the budgets.
	// Their votes stay good.
	Lapsed map[signed.Kind]int `cbor:",omitempty"`
	// Forsaken are the edits among them, which a later edit must still outrank.
	Forsaken []Proposal `cbor:",omitempty"`

	// Sounding is the latest for which the node has voted to release, or that it has inherited.
	Sounding statement.Sounding `cbor:",omitempty"`

	Inherited bool          `cbor:",omitempty"` // an earlier epoch may have released it
	Unwanted  bool          `cbor:",omitempty"` // the network no longer waits for the handoff
	Excused   []identity.ID `cbor:",omitempty"` // the recipients who are not served, and whose invites are withdrawn
	ExcusedAt time.Duration `cbor:",omitempty"` // when it learned of the last of them
}

// A Proposal is a statement that may have a quorum of votes which the node has
// not seen. The node voted for it, or may have before it lost its disk.
type Proposal struct {
	_         struct{} `cbor:",toarray"`
	Statement signed.Message
	Since     time.Duration
}

// Merge returns b with the entries of set, learned at now.
func (b Ballot) Merge(set *Set, now time.Duration) Ballot {
	old := b.Set
	if b.Set = old.Merge(set); b.Set == old {
		return b
	}
	certified := old.Certified()
	voted := old.releaseOf(b.Node) != nil
	for _, it := range b.Set.since(old) {
		if voted && b.Set.promises(it) {
			b.Overdue = append(slices.Clip(b.Overdue), it.hash)
		}
		if isProposed(it.kind()) {
			b.Heard = now
		}
		switch it.kind() {
		case kindCertificate:
			if !certified {
				b.Handoff, b.Settled = now, now
			}
		case kindRecipients, kindSeal:
			b.Settled = now
		case kindRevoke:
			b.Settled, b.Revoked = now, now
		case kindAmendment:
			if it.expires != nil {
				b.Amended = now
			}
		case kindProgress:
			b = b.renewed(it.author, now)
		case kindComplete, kindLinkClaim: // a claim makes its owner's earlier receipt count for one more
			if old.rival(it) == nil && !it.isBid() {
				b.Settled = now
			}
			if it.kind() == kindLinkClaim { // its owner's progress may have come first
				b = b.renewed(it.owner, now)
			}
		}
	}
	return b.without(b.Set.closes)
}

func (b Ballot) without(drop func(Proposal) bool) Ballot {
	b.Open = slices.DeleteFunc(slices.Clone(b.Open), drop)
	return b
}

// Vote returns the ballot that the node must sync before it signs a vote for
// the sender's statement m. The caller then checks the attachments with
// [Ballot.CheckAttachments]. Its errors are [ErrConflict] and those of [Set.Add].
func (b Ballot) Vote(m signed.Message, now time.Duration) (Ballot, error) {
	return b.VoteAll([]signed.Message{m}, now)
}

// VoteAll is [Ballot.Vote] for each of proposals in turn.
func (b Ballot) VoteAll(proposals []signed.Message, now time.Duration) (Ballot, error) {
	r, known := b.Set.head(), b.known()
	cancelling, spent := b.Cancelling(), spendingOf(known)
	var open []Proposal
	opened := map[digest.Hash]bool{}
	for _, m := range proposals {
		it, err := b.proposed(m)
		if err != nil {
			return b, err
		} else if b.Set.holds(it) || opened[it.hash] {
			continue
		}
		if b.tooLateFor(it, r) {
			return b, fmt.Errorf("%w: the delivery is ending", ErrConflict)
		}
		if cancelling && it.kind() != kindRevoke && it.kind() != kindLoan && b.Set.promises(it) {
			return b, fmt.Errorf("%w: a cancellation may yet take effect", ErrConflict)
		}
		if err := cmp.Or(checkRoot(it, known), checkVersion(it, known), b.Set.checkHouse(it), b.Set.checkBudget(spent, it, b.Lapsed[it.kind()])); err != nil {
			return b, err
		}
		spent.add(it)
		open, known, opened[it.hash] = append(open, Proposal{Statement: m, Since: now}), append(known, it), true
	}
	if len(open) > 0 {
		b = b.without(func(p Proposal) bool { return opened[p.Statement.Hash()] })
		b.Open, b.Heard = append(b.Open, open...), now
	}
	return b, nil
}

// Adopt returns b with those of a peer's open proposals that the sender signed.
// A starting node adopts them all, in case it voted for one and forgot.
func (b Ballot) Adopt(proposals []signed.Message, now time.Duration) Ballot {
	spent := spendingOf(b.known())
	b.Open = slices.Clone(b.Open)
	for _, m := range proposals {
		if _, err := parseForVote(m); err != nil {
			continue // of a later version, for which this one never voted
		}
		if bid, err := b.claimed(m); err == nil {
			b = b.withBid(bid, now)
			continue
		}
		it, err := b.proposed(m)
		if err != nil {
			break // the peer is breaking the rules
		}
		if !spent.counted[it.hash] && b.Set.checkBudget(spent, it, 0) == nil {
			spent.add(it)
			b.Open = append(b.Open, Proposal{Statement: m, Since: now})
		}
	}
	return b
}

func (b Ballot) proposed(m signed.Message) (*item, error) {
	if _, votable := budgets[m.Kind]; !votable {
		return nil, fault.Integrity.Errorf("a %.32q message is not put to the vote", m.Kind)
	}
	it, err := parseForVote(m)
	if err != nil {
		return nil, err
	}
	return it, b.Set.checkStatement(it)
}

// parseForVote refuses the optional fields that a reader would skip, since a node votes only for what it understands.
func parseForVote(m signed.Message) (*item, error) {
	if err := signed.CheckKnown(m); err != nil {
		return nil, err
	}
	return parse(Entry{Statement: m})
}

// known returns the outline's statements, and then the open ones.
func (b Ballot) known() []*item {
	return append(slices.SortedFunc(b.Set.outline.all(), compareItems), b.proposals()...)
}

// proposals returns the sender's statements that are open.
func (b Ballot) proposals() (items []*item) {
	for _, p := range b.Open {
		if p.Statement.Kind == kindLinkClaim {
			continue
		}
		if it, err := parse(Entry{Statement: p.Statement}); err == nil {
			items = append(items, it)
		}
	}
	return items
}

// checkRoot allows a delivery one root. The same seal may be signed again under
// another number, as a sender does that was killed.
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
			if len(k.Votes) > 0 { // of the open ones that a node adopts, any may have a quorum
				return nil
			}
		}
	}
	if it.kind() == kindCertificate && !sealed {
		return fmt.Errorf("%w: the seal", ErrContext)
	}
	return nil
}
