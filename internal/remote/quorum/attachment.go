package quorum

import (
	"context"
	"errors"
	"slices"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

const (
	// attachmentTimeout leaves a node the time to read from a quorum first.
	attachmentTimeout = 3 * roundTimeout
	// firstHedge is the wait before more than f nodes are asked. It doubles for each further node, so that a slow
	// connection is not filled with copies.
	firstHedge = 500 * time.Millisecond
)

// Attachment returns the attachment with hash. A recipient gets only its own
// wrapped keys, none once it is revoked, and the package key only after its
// statement.Collected is on record. Otherwise the error is of class [fault.NotFound].
func (c *Client) Attachment(ctx context.Context, id delivery.ID, hash digest.Hash) ([]byte, error) {
	c = c.now()
	if data, ok := c.enclosed.Get(hash); ok {
		return data, nil
	}
	return c.attachment(ctx, wire.AttachmentRequest{Delivery: id, Hash: hash})
}

// Collect puts a statement.Collected on record and returns the wrapped package key with
// hash, in one round trip. A node gives the key once it has seen the statement on a quorum.
func (c *Client) Collect(ctx context.Context, id delivery.ID, collected signed.Message, hash digest.Hash) ([]byte, error) {
	c = c.now()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	key := make(chan outcome[[]byte], 1)
	go func() {
		data, err := c.attachment(ctx, wire.AttachmentRequest{Delivery: id, Hash: hash, Collected: &collected})
		key <- outcome[[]byte]{reply: data, err: err}
	}()
	if err := c.Write(ctx, id, collected); err != nil {
		return nil, err
	}
	if o := <-key; o.err == nil {
		return o.reply, nil
	}
	return c.Attachment(ctx, id, hash) // nodes that lagged have been given the record by now
}

func (c *Client) attachment(ctx context.Context, request wire.AttachmentRequest) ([]byte, error) {
	id, hash := request.Delivery, request.Hash
	calls, cancel := transport.WhileMoving(context.WithoutCancel(ctx), attachmentTimeout)
	defer func() { time.AfterFunc(grace, cancel) }() // a call that is cut short loses its connection
	nodes := c.preferred(int(c.fetching.Add(1) - 1))
	defer c.fetching.Add(-1)
	outcomes := make(chan outcome[[]byte], len(nodes))
	var denials []*wire.Refusal
	var last error
	for asked, failed := 0, 0; failed < len(nodes); {
		var hedge <-chan time.Time
		if asked < len(nodes) {
			node := nodes[asked]
			go func() {
				reply, err := do(calls, c, node, wire.RecordAttachment, request)
				if err == nil && statement.AttachmentHash(reply.Data) != hash {
					err = transport.Blame(node, errors.New("it gave other bytes"))
				}
				outcomes <- outcome[[]byte]{reply: reply.Data, err: err}
			}()
			if asked++; asked <= c.net.Faulty {
				continue
			}
			hedge = time.After(firstHedge << max(asked-failed-c.net.Faulty-1, 0))
		}
		select {
		case <-ctx.Done():
			return nil, fault.Later.Errorf("fetch an attachment of delivery %s: %w", id.Short(), context.Cause(ctx))
		case <-hedge:
		case o := <-outcomes:
			if o.err == nil {
				return o.reply, nil
			}
			failed, last = failed+1, o.err
			if refusal, ok := errors.AsType[*wire.Refusal](o.err); ok && refusal.Class() == fault.NotFound {
				denials = append(denials, refusal)
			}
			if len(denials) >= c.net.Quorum() {
				return nil, fault.NotFound.Errorf("delivery %s: %s", id.Short(), denials[len(denials)-1].Reason)
			}
		}
	}
	return nil, fault.Later.Errorf("no record node gave an attachment of delivery %s (%s)", id.Short(), last.Error())
}

// preferred returns the nodes in the order to ask them, the last quorum first.
// Calls at one time have different turns, and so start at different nodes.
func (c *Client) preferred(turn int) (nodes []network.Peer) {
	answered := *c.answered.Load()
	for i := range answered {
		nodes = append(nodes, c.net.Records[answered[(turn*(c.net.Faulty+1)+i)%len(answered)]])
	}
	for i, node := range c.net.Records {
		if !slices.Contains(answered, i) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
