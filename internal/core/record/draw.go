package record

import (
	"cmp"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// A RankShare is one record node's part in a volunteer's rank key.
type RankShare struct {
	_    struct{} `cbor:",toarray"`
	Node identity.Card
	Roll identity.Roll
}

func rankInput(net *network.Network, volunteer string) digest.Hash {
	return digest.Sum("rank share", net.ID[:], []byte(volunteer))
}

// NewRankShare returns a node's share. It must stay secret until an invite of
// the volunteer is spent, or an inviter could try names for free.
func NewRankShare(net *network.Network, node *identity.Key, volunteer string) RankShare {
	return RankShare{Node: node.Card(), Roll: node.Roll(rankInput(net, volunteer))}
}

func (s RankShare) value(net *network.Network, volunteer string) (digest.Hash, error) {
	value, ok := s.Node.Rolled(rankInput(net, volunteer), s.Roll)
	if !ok || !net.IsRecordNode(s.Node.ID()) {
		return value, fault.Integrity.Errorf("the share of %s in a rank key is wrong, or no record node's", s.Node.ID().Short())
	}
	return value, nil
}

// RankKeyOf returns the key that a quorum's shares give. It hashes the lowest f+1 shares: at least one of them is
// an honest node's, and most quorums have the same lowest shares.
func RankKeyOf(net *network.Network, volunteer string, shares []RankShare) (roster.RankKey, error) {
	if len(shares) != net.Quorum() {
		return roster.RankKey{}, fault.Integrity.Errorf("%d shares of a rank key where %d are due", len(shares), net.Quorum())
	}
	var values []digest.Hash
	for i, share := range shares {
		value, err := share.value(net, volunteer)
		if err != nil {
			return roster.RankKey{}, err
		}
		if slices.ContainsFunc(shares[:i], func(s RankShare) bool { return s.Node == share.Node }) {
			return roster.RankKey{}, fault.Integrity.Errorf("%s has two shares in a rank key", share.Node.ID().Short())
		}
		values = append(values, value)
	}
	slices.SortFunc(values, digest.Compare)
	hash := digest.Sum("rank key", digest.Join(values[:net.Faulty+1]))
	return roster.RankKey(hash[:]), nil
}

// A RankVote is a record node's vote for a volunteer's rank key. A node gives a
// final vote once it has seen a quorum of first votes of the same round.
type RankVote struct {
	Volunteer string          `cbor:"1,keyasint,omitzero"`
	Key       roster.RankKey  `cbor:"2,keyasint,omitzero"`
	Round     uint32          `cbor:"3,keyasint,omitzero"`
	Final     bool            `cbor:"4,keyasint,omitzero"`
	Epoch     statement.Epoch `cbor:"5,keyasint,omitzero"`
}

// Kind implements [signed.Body].
func (RankVote) Kind() signed.Kind { return "rank vote" }

// A RankQuorum is a quorum's equal votes. A final one fixes the key for good.
type RankQuorum struct {
	_     struct{} `cbor:",toarray"`
	For   RankVote
	Votes codec.List[signed.Message]
}

func (q *RankQuorum) final() bool { return q != nil && q.For.Final }

// outranks reports whether q is further on than other. Either may be nil.
func (q *RankQuorum) outranks(other *RankQuorum) bool {
	return q != nil && !other.final() && (other == nil || q.For.Final ||
		cmp.Or(cmp.Compare(q.For.Epoch, other.For.Epoch), cmp.Compare(q.For.Round, other.For.Round)) > 0)
}

func (q *RankQuorum) check(net *network.Network, volunteer string) error {
	if q.For.Volunteer != volunteer {
		return fault.Integrity.Errorf("the votes are for another volunteer's rank key")
	}
	return checkVotes(net, q.For.Epoch, q.Votes, q.For)
}

// A RankBid asks a node for its vote in a round. The zero value asks only for the node's share, and for what the node knows.
type RankBid struct {
	Round  uint32                `cbor:",omitempty"`
	Shares codec.List[RankShare] `cbor:",omitempty"`
	Best   *RankQuorum           `cbor:",omitempty"`
}

// Check verifies b, and returns the key that its shares give, if it has any.
func (b RankBid) Check(net *network.Network, volunteer string) (roster.RankKey, error) {
	switch {
	case b.Best != nil:
		return roster.RankKey{}, b.Best.check(net, volunteer)
	case b.Round == 0:
		return roster.RankKey{}, nil
	}
	return RankKeyOf(net, volunteer, b.Shares)
}

// A RankAnswer is a node's reply to a [RankBid].
type RankAnswer struct {
	Share *RankShare      `cbor:",omitempty"`
	Vote  *signed.Message `cbor:",omitempty"`
	Round uint32          `cbor:",omitempty"` // the last round in which the node voted
	Best  *RankQuorum     `cbor:",omitempty"`
}

// A Draw is one record node's state in the vote on a volunteer's rank key. Relays of one volunteer may bid at once
// with different shares, so a round can split. A later round can't undo a final quorum: by then a quorum of nodes
// knows the first votes for that key, and votes for no other key.
type Draw struct {
	Voted RankVote    `cbor:"1,keyasint,omitzero"` // the node's latest vote, first or final
	Best  *RankQuorum `cbor:"2,keyasint,omitzero"`
}

// Learn returns d with a checked quorum, which may be nil.
func (d Draw) Learn(q *RankQuorum) Draw {
	if q.outranks(d.Best) {
		d.Best = q
	}
	return d
}

// Take returns d after a bid in an epoch. drawn is the key that [RankBid.Check] returned for the bid. The node
// must sync the result before it answers.
func (d Draw) Take(in statement.Epoch, volunteer string, bid RankBid, drawn roster.RankKey) Draw {
	d = d.Learn(bid.Best)
	best := cmp.Or(d.Best, &RankQuorum{For: RankVote{Key: drawn}}).For
	switch {
	case best.Final || bid.Round == 0 || bid.Round < max(d.Voted.Round, best.Round):
	case bid.Round == best.Round && best.Epoch == in:
		d.Voted, d.Voted.Final = best, true
	case bid.Round > max(d.Voted.Round, best.Round):
		d.Voted = RankVote{Volunteer: volunteer, Key: best.Key, Round: bid.Round, Epoch: in}
	}
	return d
}

// Answer returns the reply to a bid that d has taken.
func (d Draw) Answer(net *network.Network, node *identity.Key, volunteer string, bid RankBid) RankAnswer {
	answer := RankAnswer{Round: d.Voted.Round, Best: d.Best}
	switch {
	case d.Best.final():
	case bid.Round == 0:
		answer.Share = new(NewRankShare(net, node, volunteer))
	case bid.Round == d.Voted.Round:
		answer.Vote = new(signed.Sign(node, net.ID, d.Voted))
	}
	return answer
}
