package quorum

import (
	"context"
	"errors"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

// Admit asks the record nodes to admit offer, in one round trip. An error of class fault.Later says why they won't
// yet; asking again keeps the offer's place in line. The caller must pass the grant to [Client.Confirm].
//
// Once the offer is admitted, Admit is the sender's sign of life. It returns [ErrReleased] when the delivery has ended.
func (c *Client) Admit(ctx context.Context, offer signed.Message) (statement.Grant, error) {
	c = c.now()
	grant := statement.Grant{Offer: offer}
	id := grant.ID()
	answers := map[identity.ID]chan error{}
	for _, node := range c.net.Records {
		answers[node.ID] = make(chan error, 1)
	}
	err := gather(ctx, c, round[wire.Votes]{
		what: "offer the delivery", delivery: id,
		ask: func(ctx context.Context, node network.Peer) (wire.Votes, error) {
			reply, err := do(ctx, c, node, wire.RecordAdmit, wire.AdmitRequest{Offer: offer})
			answers[node.ID] <- err
			return reply, err
		},
		take: func(node network.Peer, reply wire.Votes) error {
			if err := c.checkVotes(node, reply, id, []signed.Message{offer}); err != nil {
				return err
			}
			grant.Votes = append(grant.Votes, reply.Votes[0])
			return nil
		},
	})
	if err == nil {
		return grant, nil
	}
	if wire.Full.Has(err) { // a minority may hold space that another offer could use
		_ = gather(ctx, c, round[wire.Votes]{ask: func(ctx context.Context, node network.Peer) (wire.Votes, error) {
			if wire.Full.Has(<-answers[node.ID]) { // a yield that overtook the offer would free nothing
				return wire.Votes{}, nil
			}
			return do(ctx, c, node, wire.RecordAdmit, wire.AdmitRequest{Offer: offer, Yield: true})
		}})
	}
	return statement.Grant{}, err
}

// Confirm puts a grant on record. Until then the delivery's space is held only
// for a moment, and nothing would ever release its lots: so the sender confirms
// before it lets a relay sign for one.
func (c *Client) Confirm(ctx context.Context, grant statement.Grant) error {
	return c.Write(ctx, grant.ID(), append([]signed.Message{grant.Offer}, grant.Votes...)...)
}

// Write is like [Client.Propose], for statements without attachments.
func (c *Client) Write(ctx context.Context, id delivery.ID, statements ...signed.Message) error {
	return c.Propose(ctx, id, statements, nil)
}

// Propose puts statements on record, and returns nil only once they are in
// effect for good. It first gathers votes for those that need them and don't
// have them among statements. Errors include [ErrRefused], [ErrSplit] and [ErrShort].
func (c *Client) Propose(ctx context.Context, id delivery.ID, statements []signed.Message, attachments [][]byte) error {
	_, err := c.Enact(ctx, id, statements, attachments)
	return err
}

// Enact is [Client.Propose], and also returns the statements with their votes.
func (c *Client) Enact(ctx context.Context, id delivery.ID, statements []signed.Message, attachments [][]byte) ([]record.Entry, error) {
	c = c.now()
	entries, open := record.Group(c.net, statements)
	if len(entries)+len(open) == 0 {
		return nil, errors.New("nothing to record: votes must come with their statement")
	}
	teach := c.teacher(ctx, id)
	if len(open) > 0 {
		decided, err := c.vote(ctx, wire.VoteRequest{Delivery: id, Entries: entries, Proposals: open, Attachments: attachments}, teach)
		if err != nil {
			return nil, err
		}
		entries = append(entries, decided...)
	}
	err := gather(ctx, c, round[wire.WriteReply]{
		what: "write the record", delivery: id,
		ask: func(ctx context.Context, node network.Peer) (wire.WriteReply, error) {
			reply, err := taught(ctx, teach, node, func() (wire.WriteReply, error) {
				return c.write(ctx, node, wire.WriteRequest{Delivery: id, Entries: entries, UnlessLate: true})
			})
			if err == nil && reply.Late {
				err = &wire.Refusal{Code: wire.Conflict, Reason: "the delivery is ending", Ending: true}
			}
			return reply, err
		},
	})
	if fault.Later.Has(err) || errors.Is(err, ErrEnding) {
		return nil, unsettled{err}
	}
	return entries, err
}

// Try returns the error that the vote in [Client.Propose] would give just now. It uses up none of the delivery's limits.
func (c *Client) Try(ctx context.Context, id delivery.ID, statements []signed.Message, attachments [][]byte) error {
	c = c.now()
	teach, ask := c.teacher(ctx, id), calling(c, wire.RecordVote, wire.VoteRequest{Delivery: id, Proposals: statements, Attachments: attachments, Trial: true})
	return gather(ctx, c, round[wire.Votes]{
		what: "gather votes", delivery: id,
		ask: func(ctx context.Context, node network.Peer) (wire.Votes, error) {
			return taught(ctx, teach, node, func() (wire.Votes, error) { return ask(ctx, node) })
		},
	})
}

// unsettled is an error that is also [ErrUnsettled].
type unsettled struct{ error }

func (u unsettled) Unwrap() []error { return []error{u.error, ErrUnsettled} }

// store writes entries to one node, and checks its signature for them. The reply
// has its timestamps on the statements in date.
func (c *Client) store(ctx context.Context, node network.Peer, id delivery.ID, entries []record.Entry, date ...digest.Hash) (wire.WriteReply, error) {
	return c.write(ctx, node, wire.WriteRequest{Delivery: id, Entries: entries, Date: date})
}

func (c *Client) write(ctx context.Context, node network.Peer, request wire.WriteRequest) (wire.WriteReply, error) {
	reply, err := do(ctx, c, node, wire.RecordWrite, request)
	if err != nil {
		return reply, err
	}
	return reply, transport.Blame(node, record.CheckVote(c.net, reply.Stored, node.ID, record.Stored{Delivery: request.Delivery, Digest: record.Digest(request.Entries), Epoch: c.net.Epoch}))
}

// A teacher writes the record to a node that lags behind. It reports false if a quorum shows no record.
type teacher func(context.Context, network.Peer) (bool, error)

// teacher reads the record at most once, and only if it is needed.
func (c *Client) teacher(ctx context.Context, id delivery.ID) teacher {
	read := wait.OnceValues(func() ([]record.Entry, error) {
		v := c.askViews(ctx, question{lastRead: c.unread(id), nonce: newNonce(), brief: true})
		defer v.stop()
		reading, err := v.take(ctx, v.checked, nil)
		return reading.Union().Entries(), err
	})
	return func(ctx context.Context, node network.Peer) (bool, error) {
		known, err := read()
		if len(known) == 0 {
			return false, err
		}
		_, err = c.store(ctx, node, id, known)
		return true, err
	}
}

// taught makes a call, and if node lacks the record, gives it the record and calls again. If that fails, the error
// is temporary, and does not mean that there is no record.
func taught[T any](ctx context.Context, teach teacher, node network.Peer, call func() (T, error)) (T, error) {
	reply, err := call()
	if !wire.Unknown.Has(err) {
		return reply, err
	}
	exists, trouble := teach(ctx, node)
	switch {
	case trouble != nil:
		return reply, fault.Later.Errorf("%s lacks the record: %s", node.ID.Short(), trouble.Error())
	case exists:
		return call()
	}
	return reply, err
}
