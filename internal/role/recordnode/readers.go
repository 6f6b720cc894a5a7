package recordnode

import (
	"context"
	"fmt"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

// readers answers only relays, since a recipient could use it to test guesses about who the other recipients are.
func (n *node) readers(_ context.Context, from identity.ID, request wire.ReadersRequest) (reply wire.ReadersReply, _ error) {
	if !n.registry.Lists(from) {
		return reply, wire.Unavailable.Refuse("that is for the relays on the roster")
	}
	if len(request.Deliveries) > wire.MaxReadersIDs {
		return reply, wire.Malformed.Refuse(fmt.Sprintf("at most %d deliveries are asked about at once", wire.MaxReadersIDs))
	}
	if len(request.Deliveries) == 0 {
		reply.MostCopies, reply.MostCopiesFrom3 = new(n.live.mostCopies(delivery.Format1)), n.live.mostCopies(delivery.Format3)
	}
	for _, id := range request.Deliveries {
		reply.Readers = append(reply.Readers, n.live.readers(id))
	}
	return reply, nil
}

func (l *liveTable) mostCopies(from delivery.Format) (most int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, row := range l.rows {
		if row.HandedOff && row.Offer.Format >= from {
			most = max(most, row.Offer.Copies)
		}
	}
	return most
}

func (l *liveTable) readers(id delivery.ID) record.Readers {
	l.mu.Lock()
	defer l.mu.Unlock()
	if row := l.rows[id]; row != nil {
		return *row.Readers
	}
	return record.Readers{}
}

// viewFor also refuses a peer that reads on behalf of a withdrawn key. So a node that has
// not heard of the withdrawal yet finds no quorum by which to hand out a package key.
func (n *node) viewFor(ctx context.Context, from identity.ID, request wire.ReadRequest) (wire.ViewReply, error) {
	if request.For != (identity.ID{}) && n.now().IsRecordNode(from) {
		if err := n.refuseWithdrawn(errKeyWithdrawn, request.For); err != nil {
			return wire.ViewReply{}, err
		}
	}
	return n.view(ctx, from, request)
}
