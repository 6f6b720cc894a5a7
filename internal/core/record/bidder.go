package record

import (
	"errors"
	"maps"
	"slices"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
)

var errOutbid = errors.New("it voted for another relay's bid, or for none")

// A Bidder is a relay's side of a [Draw]. It sends each bid to every record node, and needs three bids if no other
// relay bids. It is not safe for concurrent use.
type Bidder struct {
	net       *network.Network
	volunteer string
	shares    map[identity.ID]RankShare
	rounds    map[identity.ID]uint32 // the round that each node claims to have reached
	best      *RankQuorum
	want      RankVote // the vote that the current bid asks for; zero while shares are gathered
	votes     map[identity.ID]signed.Message
}

// NewBidder returns a bidder for the rank key of volunteer.
func NewBidder(net *network.Network, volunteer string) *Bidder {
	return &Bidder{net: net, volunteer: volunteer, shares: map[identity.ID]RankShare{}, rounds: map[identity.ID]uint32{}}
}

// Decided returns the quorum that fixed the key, or nil.
func (b *Bidder) Decided() *RankQuorum {
	if b.best.final() {
		return b.best
	}
	return nil
}

// Next returns the next bid. Answers to earlier ones no longer count.
func (b *Bidder) Next() (bid RankBid) {
	b.votes = map[identity.ID]signed.Message{}
	switch {
	case b.best != nil && b.best.For == b.want:
		b.want.Final = true
	case b.best != nil:
		b.want = RankVote{Volunteer: b.volunteer, Key: b.best.For.Key, Round: max(b.lastRound(), b.best.For.Round) + 1, Epoch: b.net.Epoch}
	case len(b.shares) >= b.net.Quorum():
		for _, node := range slices.SortedFunc(maps.Keys(b.shares), identity.Compare)[:b.net.Quorum()] {
			bid.Shares = append(bid.Shares, b.shares[node])
		}
		key, _ := RankKeyOf(b.net, b.volunteer, bid.Shares) // each share was checked when it came
		b.want = RankVote{Volunteer: b.volunteer, Key: key, Round: b.lastRound() + 1, Epoch: b.net.Epoch}
	}
	bid.Round, bid.Best = b.want.Round, b.best
	return bid
}

// lastRound returns the highest round that is the bidder's own, or that an honest node has reached.
func (b *Bidder) lastRound() uint32 {
	if len(b.rounds) <= b.net.Faulty {
		return b.want.Round
	}
	return max(b.want.Round, slices.Sorted(maps.Values(b.rounds))[len(b.rounds)-1-b.net.Faulty])
}

// Hear records a node's answer to the last bid. It returns nil if the answer has what the bid asked for, or if
// nothing more is needed.
func (b *Bidder) Hear(node identity.ID, answer RankAnswer) error {
	if answer.Best.outranks(b.best) {
		if err := answer.Best.check(b.net, b.volunteer); err != nil {
			return err
		}
		b.best = answer.Best
	}
	b.rounds[node] = answer.Round
	switch {
	case b.best.final():
		return nil
	case b.want.Round == 0:
		return b.takeShare(node, answer.Share)
	case answer.Vote == nil || CheckVote(b.net, *answer.Vote, node, b.want) != nil:
		return errOutbid
	}
	if b.votes[node] = *answer.Vote; len(b.votes) == b.net.Quorum() {
		if q := (&RankQuorum{For: b.want, Votes: slices.Collect(maps.Values(b.votes))}); q.outranks(b.best) {
			b.best = q
		}
	}
	return nil
}

func (b *Bidder) takeShare(node identity.ID, share *RankShare) error {
	if share == nil || share.Node.ID() != node {
		return errors.New("it gave no share of its own")
	}
	_, err := share.value(b.net, b.volunteer)
	if err == nil {
		b.shares[node] = *share
	}
	return err
}
