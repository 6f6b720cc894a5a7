package recordnode

import (
	"context"
	"crypto/rand"
	"fmt"

	"baton/internal/core/custody"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
)

var errNotYours = wire.Unknown.Refuse("no such delivery, or not yours")

// view shows a stranger what it shows for a delivery that does not exist.
func (n *node) view(_ context.Context, from identity.ID, request wire.ReadRequest) (wire.ViewReply, error) {
	b, err := n.store.ballot(request.Delivery)
	if err != nil {
		return wire.ViewReply{}, err
	}
	set := b.Set
	if !set.Readable(from) {
		set = record.NewSet(n.net, request.Delivery)
	}
	view := record.View{Delivery: request.Delivery, Nonce: request.Nonce, Digest: set.Digest()}
	return wire.ViewReply{View: signed.Sign(n.key, n.net.ID, view), Entries: set.Entries()}, nil
}

func (n *node) read(ctx context.Context, from identity.ID, request wire.ReadRequest) (record.Answer, error) {
	answer, _, err := n.readFor(ctx, from, request)
	if err != nil {
		return record.Answer{}, err
	}
	return *answer, nil
}

// readFor reads from a quorum on behalf of a user.
func (n *node) readFor(ctx context.Context, reader identity.ID, request wire.ReadRequest) (*record.Answer, *record.Record, error) {
	known, err := n.store.knows(reader)
	if err != nil {
		return nil, nil, err
	}
	if !known && !n.net.IsRecordNode(reader) { // a stranger can't set five nodes to work
		return nil, nil, errNotYours
	}
	answer, r, err := n.quorum.Answer(ctx, request.Delivery, reader, request.Nonce)
	if err != nil {
		return nil, nil, wire.Unavailable.Refuse(err.Error())
	}
	if r == nil {
		return nil, nil, errNotYours
	}
	return answer, r, nil
}

func (n *node) attachment(ctx context.Context, from identity.ID, request wire.AttachmentRequest) (wire.Attachment, error) {
	b, err := n.store.ballot(request.Delivery)
	if err != nil {
		return wire.Attachment{}, err
	}
	if !b.Set.Readable(from) {
		return wire.Attachment{}, errNotYours
	}
	r := b.Set.Record()
	if from != r.Sender && !r.Shared(request.Hash) {
		if r, err = n.recordForKey(ctx, from, r); err != nil {
			return wire.Attachment{}, err
		}
	}
	if err := r.MayFetch(from, request.Hash); err != nil {
		return wire.Attachment{}, wire.Forbidden.Refuse(err.Error())
	}
	data, err := n.store.attachment(request.Delivery, request.Hash)
	if err == nil && data == nil {
		return wire.Attachment{}, wire.Unknown.Refuse("no such attachment")
	}
	return wire.Attachment{Data: data}, err
}

// recordForKey returns the record by which a key is handed out. The node's own
// copy won't do: the signature for the key must be on a quorum, and a revocation
// may be on a quorum without this node.
func (n *node) recordForKey(ctx context.Context, recipient identity.ID, own *record.Record) (*record.Record, error) {
	member, err := n.store.member(recipient)
	if err != nil {
		return nil, err
	}
	if member.Withdrawn {
		return nil, wire.Forbidden.Refuse(errWithdrawn.Reason)
	}
	var nonce custody.Nonce
	rand.Read(nonce[:])
	_, r, err := n.readFor(ctx, recipient, wire.ReadRequest{Delivery: own.ID, Nonce: nonce})
	return r, err
}

func (n *node) list(_ context.Context, from identity.ID, request wire.ListRequest) (wire.ListReply, error) {
	return n.store.list(from, request)
}

// releases answers anyone who knows a delivery's id, as relays do.
func (n *node) releases(_ context.Context, _ identity.ID, request wire.ReleasesRequest) (wire.ReleasesReply, error) {
	if len(request.Deliveries) > wire.MaxReleaseIDs {
		return wire.ReleasesReply{}, wire.Malformed.Refuse(fmt.Sprintf("at most %d deliveries are asked about at once", wire.MaxReleaseIDs))
	}
	return n.store.releases(request.Deliveries)
}
