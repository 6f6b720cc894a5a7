package recordnode

import (
	"context"
	"slices"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

// lastEdit serves [wire.RecordLastEdit].
func (n *node) lastEdit(_ context.Context, from identity.ID, request wire.LastEditRequest) (reply wire.LastEdit, _ error) {
	rs, err := n.store.replicaState(request.Delivery)
	if err != nil {
		return reply, err
	} else if !rs.Set.Appointed(from) {
		return reply, errNotYours
	}
	managed, err := query(n.store, func(tx *bolt.Tx) (map[delivery.ID]bool, error) {
		d, err := deputationIn(tx, record.DeputationKey(rs.Set.Admitted().Sender, from))
		reply.Unsettled = d != nil && d.Removed && !d.Settled
		return formerlyManaged(tx, from), err
	})
	if err == nil { // again, since a removal outranks her edits before it is settled
		rs, err = n.store.replicaState(request.Delivery)
	}
	if err != nil {
		return reply, err
	}
	reply.Entries, reply.Undone = rs.Set.EditsBy(from, request.Statements)
	line := append(slices.Clip(rs.Set.Lineage().Earlier()), request.Delivery)
	inLine := func(id delivery.ID) bool { return slices.Contains(line, id) }
	for id := range managed {
		if id == request.Delivery || !n.live.has(id) {
			continue
		}
		other, err := n.store.replicaState(id)
		if err != nil {
			return reply, err
		}
		if (inLine(id) || slices.ContainsFunc(other.Set.Lineage().Earlier(), inLine)) && !other.Set.Record().Ended() {
			reply.Versions = append(reply.Versions, id)
		}
	}
	return reply, nil
}
