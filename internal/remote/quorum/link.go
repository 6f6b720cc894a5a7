package quorum

import (
	"context"
	"math/rand/v2"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

// maxBids ends a call to [Client.Claim] whose bids keep being overtaken.
const maxBids = 6

var errTaken = fault.NotFound.Errorf("the link was already used by someone else")

// Claim makes the client's identity the owner of a link, unless someone else owns it or was about to. member may
// be nil. The error is of class [fault.NotFound] if the link is another's, revoked, or of a delivery that has
// ended.
func (c *Client) Claim(ctx context.Context, id delivery.ID, link *identity.Key, member *network.Membership) (err error) {
	c = c.now()
	b := &claimant{client: c, link: link, bid: statement.LinkClaim{Delivery: id, Round: 1, Owner: c.key.Public(), Member: member, Browser: transport.InBrowser()}}
	for bids := range maxBids {
		began, round := time.Now(), b.bid.Round
		if err = b.try(ctx); err == nil || !fault.Later.Has(err) || b.bid.Round == round {
			break
		}
		// Two clients that bid in step would keep overtaking each other, so the pause is random.
		if stopped := wait.Sleep(ctx, rand.N(min(time.Since(began), grace)<<bids+1)); stopped != nil {
			return stopped
		}
	}
	if err == nil && b.bid.OwnerID() != c.key.ID() {
		return errTaken
	}
	return unusable(err)
}

// A claimant bids for its own client, until it sees that someone else's bid has had a quorum. It then finishes
// that other claim, which may already be final.
type claimant struct {
	client    *Client
	link      *identity.Key
	bid       statement.LinkClaim
	lock      *record.Entry
	lockRound int
}

func (b *claimant) try(ctx context.Context) error {
	claim := b.bid
	lock, err := b.vote(ctx, claim)
	if err != nil {
		return err
	}
	if claim.Round > b.lockRound {
		b.lock, b.lockRound, b.bid.Owner, b.bid.Member, b.bid.Browser = &lock, claim.Round, claim.Owner, claim.Member, claim.Browser
	}
	claim.Final = true
	final, err := b.vote(ctx, claim)
	if err != nil {
		return err
	}
	return gather(ctx, b.client, round[wire.WriteReply]{
		what: "claim the link",
		ask: func(ctx context.Context, node network.Peer) (wire.WriteReply, error) {
			reply, err := b.client.store(ctx, node, claim.Delivery, []record.Entry{final})
			return reply, lagging(err)
		},
	})
}

// lagging makes it a temporary error if a few nodes don't know the link. A client that does not own the link yet
// can't read the record, and so can't bring those nodes up to date.
func lagging(err error) error {
	if wire.Unknown.Has(err) {
		return fault.Later.Errorf("%s", err.Error())
	}
	return err
}

func (b *claimant) vote(ctx context.Context, claim statement.LinkClaim) (record.Entry, error) {
	c := b.client
	decided := record.Entry{Statement: signed.Sign(b.link, c.net.ID, claim)}
	err := gatherForLink(ctx, c, round[wire.LinkReply]{
		what: "claim the link", ask: calling(c, wire.RecordLink, wire.LinkRequest{Claim: decided.Statement, Lock: b.lock}),
		take: func(node network.Peer, reply wire.LinkReply) error {
			if len(reply.Votes.Votes) == 0 {
				b.learn(reply.Contest)
				return wire.Busy.Refuse("another home is claiming the link")
			}
			err := c.checkVotes(node, reply.Votes, claim.Delivery, []signed.Message{decided.Statement})
			if err == nil {
				decided.Votes = append(decided.Votes, reply.Votes.Votes[0])
			}
			return err
		},
	})
	return decided, err
}

// learn updates the claimant from a node's reply. It accepts only what the link's key has signed, so no node can
// invent a round.
func (b *claimant) learn(contest record.Contest) {
	net, link := b.client.net, b.link.ID()
	if contest.Bid != nil {
		if bid, err := signed.OpenFrom[statement.LinkClaim](*contest.Bid, net.ID, link); err == nil {
			b.bid.Round = max(b.bid.Round, bid.Round+1)
		}
	}
	if contest.Lock != nil {
		if lock, err := record.NewSet(net, b.bid.Delivery).CheckLock(*contest.Lock, link); err == nil && lock.Round > b.lockRound {
			b.lock, b.lockRound = contest.Lock, lock.Round
			b.bid.Owner, b.bid.Member, b.bid.Browser, b.bid.Round = lock.Owner, lock.Member, lock.Browser, max(b.bid.Round, lock.Round+1)
		}
	}
}
