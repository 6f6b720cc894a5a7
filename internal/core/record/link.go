package record

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// A link gets its owner in rounds, so that a split vote blocks nothing:
//
//  1. A node votes for one bid in a round, and for none of a lower round after it.
//  2. A bid with a quorum is an entry, and the highest is the link's lock. A node
//     that has a lock votes for no bid of another owner.
//  3. A node votes for the final claim that repeats its lock, unless it has voted
//     in a higher round.
//
// A final claim's quorum thus leaves a locked node in every later quorum.

// ErrOutbid means that a node can't vote for a claim at present, because another claim is ahead.
// [ReplicaState.Contest] gives the details.
var ErrOutbid = errors.New("another claim to the link is ahead")

// A Contest is what a node knows of the claims to a link that has no owner yet.
type Contest struct {
	Lock *Entry          `cbor:",omitempty"`
	Bid  *signed.Message `cbor:",omitempty"` // a bid of the highest round in which the node has voted, if that round is above the lock's
}

// Contest returns the state of the claims to link.
func (rs ReplicaState) Contest(link identity.ID) (c Contest) {
	if lock := rs.Set.lockOf(link); lock != nil {
		c.Lock = &lock.Entry
	}
	if bids := rs.bidsFor(link); len(bids) > 0 {
		c.Bid = &bids[0].Statement
	}
	return c
}

// isBid reports whether the item is a claim to a link that is not final.
func (it *item) isBid() bool {
	claim, ok := it.body.(statement.LinkClaim)
	return ok && !claim.Final
}

func (s *Set) lockOf(link identity.ID) *item {
	return s.own.get(groupOf(link), slotOf(kindLinkClaim, link, nil))
}

func (s *Set) owned(link identity.ID) bool { return len(s.frame().owners[link]) > 0 }

// bidsFor returns the open bids for link. They are all of one round.
func (rs ReplicaState) bidsFor(link identity.ID) (bids []*item) {
	for _, p := range rs.Open {
		if p.Statement.Kind == kindLinkClaim && p.Statement.Author.ID() == link {
			if it, err := parse(Entry{Statement: p.Statement}); err == nil {
				bids = append(bids, it)
			}
		}
	}
	return bids
}

// VoteForClaim is like [ReplicaState.Vote], for a claim to a link that caller has sent. It can also fail with [ErrOutbid].
func (rs ReplicaState) VoteForClaim(m signed.Message, caller identity.ID, now time.Duration) (ReplicaState, error) {
	it, err := rs.claimed(m)
	if err != nil {
		return rs, err
	}
	r := rs.Set.head()
	switch link := rs.Set.line(r.index[it.author]); {
	case len(m.Body) > maxClaimBytes:
		return rs, fmt.Errorf("%w: the name and the invite in the claim are too long", ErrConflict)
	case link.Revoked:
		return rs, errLinkRevoked
	case link.Owner == it.owner:
		return rs, nil
	case link.Owner != identity.ID{}:
		return rs, errLinkUsed
	case r.Ended():
		return rs, fmt.Errorf("%w: the delivery is %s", ErrConflict, r.State)
	}
	if err := checkRound(it, rs.Set.lockOf(it.author), rs.bidsFor(it.author), caller); err != nil || !it.isBid() {
		return rs, err
	}
	return rs.withBid(it, now), nil
}

// checkRound checks that a node may vote for the claim that caller has sent, given the node's lock, which may be
// nil, and its open bids.
func checkRound(claim, lock *item, bids []*item, caller identity.ID) error {
	ahead := slices.ContainsFunc(bids, func(bid *item) bool {
		return bid.seq > claim.seq || bid.seq == claim.seq && bid.hash != claim.hash
	})
	switch {
	case ahead, lock != nil && (lock.owner != claim.owner || lock.seq > claim.seq), !claim.isBid() && (lock == nil || lock.seq != claim.seq):
		return ErrOutbid
	case lock != nil && isBrowsers(lock) != isBrowsers(claim): // whoever finishes a claim must not change that
		return ErrOutbid
	case lock == nil && caller != claim.owner:
		return fault.Integrity.Errorf("nobody may claim a link for another")
	}
	return nil
}

func isBrowsers(claim *item) bool { return claim.body.(statement.LinkClaim).Browser }

func (rs ReplicaState) claimed(m signed.Message) (*item, error) {
	if m.Kind != kindLinkClaim {
		return nil, fault.Integrity.Errorf("a %.32q message is no claim to a link", m.Kind)
	}
	it, err := parseForVote(m)
	if err != nil {
		return nil, err
	}
	return it, rs.Set.checkStatement(it)
}

// withBid returns rs with bid among its open proposals, if bid is of the highest round. Two bids in one round
// block that round for everyone, so no more than two are kept.
func (rs ReplicaState) withBid(bid *item, now time.Duration) ReplicaState {
	open := rs.bidsFor(bid.author)
	switch {
	case len(open) > 0 && open[0].seq < bid.seq:
		rs = rs.without(func(p Proposal) bool {
			return p.Statement.Kind == kindLinkClaim && p.Statement.Author == bid.Statement.Author
		})
	case len(open) > 1, len(open) == 1 && (open[0].seq > bid.seq || open[0].hash == bid.hash):
		return rs
	}
	if p := (Proposal{Statement: bid.Statement, Since: now}); !rs.Set.closes(p) {
		rs.Open = append(slices.Clip(rs.Open), p)
	}
	return rs
}

// closes reports whether s settles the proposal p, so that the node can forget it.
func (s *Set) closes(p Proposal) bool {
	if p.Statement.Kind != kindLinkClaim {
		return s.outline.get(p.Statement.Hash(), p.Statement.Hash()) != nil
	}
	bid, err := parse(Entry{Statement: p.Statement})
	if err != nil {
		return true
	}
	lock := s.lockOf(bid.author)
	return lock != nil && (lock.seq >= bid.seq || s.owned(bid.author))
}

// CheckLock returns the bid in e, if it is one for link and has a quorum.
func (s *Set) CheckLock(e Entry, link identity.ID) (statement.LinkClaim, error) {
	claim, err := signed.OpenFrom[statement.LinkClaim](e.Statement, s.net.ID, link)
	if err != nil {
		return claim, err
	}
	it, err := parse(e)
	if err != nil || claim.Final || claim.Delivery != s.id {
		return claim, fault.Integrity.Errorf("that is no bid for the link")
	}
	return claim, s.checkEffect(it)
}
