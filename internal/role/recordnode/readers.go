package recordnode

import (
	"context"
	"fmt"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

// readers answers only relays, since a recipient could test its guesses at the others.
func (n *node) readers(_ context.Context, from identity.ID, request wire.ReadersRequest) (reply wire.ReadersReply, _ error) {
	if _, listed := n.registry.Roster().Get(from); !listed {
		return reply, wire.Unavailable.Refuse("that is for the relays on the roster")
	}
	if len(request.Deliveries) > wire.MaxReadersIDs {
		return reply, wire.Malformed.Refuse(fmt.Sprintf("at most %d deliveries are asked about at once", wire.MaxReadersIDs))
	}
	for _, id := range request.Deliveries {
		reply.Readers = append(reply.Readers, n.live.readers(id))
	}
	return reply, nil
}

func (l *liveTable) readers(id delivery.ID) record.Readers {
	l.mu.Lock()
	defer l.mu.Unlock()
	if row := l.rows[id]; row != nil {
		return *row.Readers
	}
	return record.Readers{}
}
