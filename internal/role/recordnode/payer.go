package recordnode

import (
	"context"
	"time"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

// payer tells a gateway whose share a key may use: a member's own, or that of whoever has sent the key a delivery or a link.
func (n *node) payer(_ context.Context, from identity.ID, caller wire.Caller) (wire.Payer, error) {
	key := caller.Key
	if !n.net.IsGateway(from) {
		return wire.Payer{}, wire.Forbidden.Refuse("that is for the network's gateways")
	}
	if err := n.checkInvited(key); err == nil {
		return wire.Payer{Member: key}, nil
	} else if !wire.Forbidden.Has(err) {
		return wire.Payer{}, err
	}
	if open := n.store.openRequests(key); len(open) > 0 {
		return wire.Payer{Member: open[0].By}, nil
	}
	return query(n.store, func(tx *bolt.Tx) (wire.Payer, error) {
		deliveries := [][]byte{caller.Delivery[:]}
		for id := range scan(tx.Bucket(partiesBucket), key[:], nil) {
			deliveries = append(deliveries, id)
		}
		for _, id := range deliveries {
			if tx.Bucket(liveBucket).Get(id) == nil {
				continue
			}
			rs, err := n.store.replicaStateIn(tx, delivery.ID(id))
			if err != nil {
				return wire.Payer{}, err
			}
			if r := rs.Set.Record(); isGoodGuest(r, key, withdrawals(tx)) {
				return wire.Payer{Member: r.Sender}, nil
			}
		}
		return wire.Payer{}, nil
	})
}

// isGoodGuest reports whether r names key or a link that it owns, or key is that of a link which can still be used.
func isGoodGuest(r *record.Record, key identity.ID, withdrawn func(identity.ID) bool) bool {
	line, named := r.Recipient(key)
	if !named || line.Revoked || r.Void(line, withdrawn) {
		return false
	}
	_, spent := r.Unused(key, time.Now())
	return line.Signer() == key || spent == nil
}
