package recordnode

import (
	"context"
	"fmt"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

var errNotYours = wire.Unknown.Refuse("no such delivery, or not yours")

func (n *node) read(ctx context.Context, from identity.ID, request wire.ReadRequest) (record.Answer, error) {
	known, err := n.store.knows(from)
	if err != nil {
		return record.Answer{}, err
	}
	if !known && !n.now().IsRecordNode(from) { // a stranger can't set five nodes to work
		return record.Answer{}, errNotYours
	}
	rs, err := n.store.replicaState(request.Delivery)
	if err != nil {
		return record.Answer{}, err
	}
	answer, err := n.quorum.Answer(ctx, rs.Set, from, request.Nonce)
	if err != nil {
		return record.Answer{}, wire.Unavailable.Refuse(err.Error())
	}
	if answer == nil {
		return record.Answer{}, errNotYours
	} else if err := checkKnows(ctx, rs.Set); err != nil {
		return record.Answer{}, err
	}
	return *answer, nil
}

func (n *node) attachment(ctx context.Context, from identity.ID, request wire.AttachmentRequest) (wire.Attachment, error) {
	if request.Collected != nil {
		return n.collect(ctx, from, request)
	}
	rs, err := n.store.replicaState(request.Delivery)
	if err != nil {
		return wire.Attachment{}, err
	}
	own, _, err := n.store.seenBy(rs.Set, from)
	if err != nil {
		return wire.Attachment{}, err
	} else if own.Len() == 0 {
		return wire.Attachment{}, errNotYours
	}
	r := own.Record()
	if from != r.Sender && !r.Shared(request.Hash) {
		r, err = n.recordForKey(ctx, from, own)
		// That read may only just have put the recipient's Collected statement on a quorum. If a second read
		// misses a revocation, that revocation finishes later, so its sender is told that the key was collected.
		if err == nil && r.MayFetch(from, request.Hash) == nil && r.IsPackageKey(request.Hash) {
			r, err = n.recordForKey(ctx, from, own)
		}
		if err != nil {
			return wire.Attachment{}, err
		}
	}
	if err := r.MayFetch(from, request.Hash); err != nil {
		return wire.Attachment{}, wire.Forbidden.Refuse(err.Error())
	} else if err := n.store.checkDeputysKey(r, from, request.Hash); err != nil {
		return wire.Attachment{}, err
	}
	data, err := n.store.attachment(request.Delivery, request.Hash)
	if err == nil && data == nil {
		return wire.Attachment{}, wire.Unknown.Refuse("no such attachment")
	}
	return wire.Attachment{Data: data}, err
}

// collect stores the statement that comes with a request for the package key. The read
// for the key then writes it back to a quorum, unless that quorum leaves out this node.
func (n *node) collect(ctx context.Context, from identity.ID, request wire.AttachmentRequest) (wire.Attachment, error) {
	collected := *request.Collected
	if request.Collected = nil; collected.Kind != (statement.Collected{}).Kind() {
		return wire.Attachment{}, wire.Malformed.Refuse("only a recipient's signature for the key comes with the request")
	}
	if _, err := n.write(ctx, from, wire.WriteRequest{Delivery: request.Delivery, Entries: []record.Entry{{Statement: collected}}}); err != nil {
		return wire.Attachment{}, err
	}
	key, err := n.attachment(ctx, from, request)
	if wire.Forbidden.Has(err) && n.quorum.Write(ctx, request.Delivery, collected) == nil {
		return n.attachment(ctx, from, request)
	}
	return key, err
}

// recordForKey reads from a quorum the record that decides whether a key is handed out. The node's own copy is not
// enough: the recipient's Collected statement must be on a quorum, and a revocation may be on a quorum without
// this node.
func (n *node) recordForKey(ctx context.Context, recipient identity.ID, own *record.Set) (*record.Record, error) {
	r, err := n.quorum.RefreshFor(ctx, own, recipient)
	if fault.NotFound.Has(err) {
		return nil, errNotYours
	} else if err != nil {
		return nil, wire.Unavailable.Refuse(err.Error())
	}
	return r, nil
}

// releases answers anyone who knows a delivery's id, as relays do.
func (n *node) releases(_ context.Context, _ identity.ID, request wire.ReleasesRequest) (wire.ReleasesReply, error) {
	if len(request.Deliveries) > wire.MaxReleaseIDs {
		return wire.ReleasesReply{}, wire.Malformed.Refuse(fmt.Sprintf("at most %d deliveries are asked about at once", wire.MaxReleaseIDs))
	}
	reply, err := n.store.releases(request.Deliveries)
	n.renewStale(&reply)
	return reply, err
}
