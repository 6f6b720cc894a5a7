package quorum

import (
	"context"
	"errors"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/mech/transport"
)

const (
	// attachmentTimeout is for the largest attachment on the slowest link.
	attachmentTimeout = 2 * time.Minute
	// firstHedge is the wait before a second node is asked. It doubles for each
	// further one, so that a slow link is not filled with copies.
	firstHedge = 500 * time.Millisecond
)

// Attachment returns the attachment with hash. A recipient gets only its own
// wrapped keys, none once it is revoked, and the package key only after its
// statement.Collected is on record. Otherwise the error is of class [fault.NotFound].
func (c *Client) Attachment(ctx context.Context, id delivery.ID, hash digest.Hash) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, attachmentTimeout)
	defer cancel()
	// Calls at one time start at different nodes, whose connections are open already.
	nodes, first := c.net.Records, int(c.quickest.Load()+c.fetching.Add(1)-1)
	defer c.fetching.Add(-1)
	outcomes := make(chan outcome[[]byte], len(nodes))
	var denials []*wire.Refusal
	var last error
	for asked, failed := 0, 0; failed < len(nodes); {
		var hedge <-chan time.Time
		if asked < len(nodes) {
			node := nodes[(first+asked)%len(nodes)]
			go func() {
				reply, err := do(ctx, c, node, wire.RecordAttachment, wire.AttachmentRequest{Delivery: id, Hash: hash})
				if err == nil && statement.AttachmentHash(reply.Data) != hash {
					err = transport.Blame(node, errors.New("it gave other bytes"))
				}
				outcomes <- outcome[[]byte]{reply: reply.Data, err: err}
			}()
			hedge = time.After(firstHedge << (asked - failed))
			asked++
		}
		select {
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
