package recordnode

import (
	"context"

	"baton/internal/core/epoch"
	"baton/internal/core/identity"
	"baton/internal/core/wire"
)

func (n *node) serveSums(_ context.Context, from identity.ID, request wire.SumsRequest) (reply wire.SumsReply, _ error) {
	n.callers.note(from)
	reply.Began = n.net.First().Offers()
	if request.Starting { // before the sums, so that a proposal which closes now is in one or the other
		reply.Open = n.live.open()
	}
	for i, sum := range n.store.bucketGroupSums() {
		if sum != request.Groups[i] {
			reply.Groups = append(reply.Groups, n.store.bucketGroup(i))
		}
	}
	return reply, nil
}

// takeEpoch is for a node that is too far behind to know its peers.
func (n *node) takeEpoch(_ context.Context, _ identity.ID, told wire.Chain) (epoch.Number, error) {
	err := n.net.Follow(told.Certificates...)
	return n.now().Epoch, err
}

func (n *node) serveIndex(_ context.Context, _ identity.ID, request wire.IndexRequest) (wire.IndexReply, error) {
	return n.store.indexPage(request)
}

func (n *node) serveItems(_ context.Context, _ identity.ID, request wire.ItemsRequest) (reply wire.ItemsReply, _ error) {
	for i, size := 0, 0; i < len(request.Keys) && size < wire.FetchedBytes; i++ {
		item, err := n.store.item(request.Keys[i], request)
		if err != nil {
			return reply, err
		}
		reply.Items, size = append(reply.Items, item), size+item.Bytes()
	}
	return reply, nil
}

func (n *node) serveAttachments(_ context.Context, _ identity.ID, request wire.AttachmentsRequest) (reply wire.AttachmentsReply, _ error) {
	for i, size := 0, 0; i < len(request.Wanted) && size < wire.FetchedBytes; i++ {
		data, err := n.store.attachment(request.Wanted[i].Delivery, request.Wanted[i].Hash)
		if err != nil {
			return reply, err
		}
		reply.Data, size = append(reply.Data, data), size+len(data)
	}
	return reply, nil
}
