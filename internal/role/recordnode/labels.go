package recordnode

import (
	"context"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

// labelsBucket has the serials of the members with each label. The first write creates it.
var labelsBucket = []byte("labels")

// labelRows returns the keys of an invite state's rows.
func labelRows(s record.InviteState) (keys [][]byte) {
	if s.Member == nil {
		return nil
	}
	if name := joinedOf(s).Name; name != "" {
		label := wire.Named(name)
		keys = append(keys, join(label[:], s.Serial[:]))
	}
	if s.Member.Membership.Signed().SignedElsewhere() {
		keys = append(keys, join(wire.Elsewhere[:], s.Serial[:]))
	}
	return keys
}

// labelMembers adds labels for the members that another program has stored.
func (s *store) labelMembers(ctx context.Context) error {
	var writes []func(*txn) error
	err := s.eachRow(ctx, inviteStatesBucket, func(tx *bolt.Tx, _, value []byte) error {
		inviteState, err := record.DecodeInviteState(value)
		if err != nil {
			return damaged("a standing", err)
		}
		for _, key := range labelRows(inviteState) {
			if get(tx, labelsBucket, key) == nil {
				writes = append(writes, func(t *txn) error { t.put(labelsBucket, key, marked); return nil })
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.updateAll(ctx, writes)
}

// withLabel returns the serials of the members with a label.
func (s *store) withLabel(label wire.Label) ([]network.Serial, error) {
	if s.surveyed() < labelled {
		return nil, wire.Unavailable.Refuse("the record node is still indexing its members")
	}
	return query(s, func(tx *bolt.Tx) (serials []network.Serial, _ error) {
		for serial := range scan(tx.Bucket(labelsBucket), label[:], nil) {
			serials = append(serials, network.Serial(serial))
		}
		return serials, nil
	})
}

func (n *node) joinedWith(_ context.Context, from identity.ID, label wire.Label) (codec.List[wire.Joined], error) {
	serials, err := n.store.withLabel(label)
	if err != nil {
		return nil, err
	}
	inviter, _ := n.now().Inviter(from) // it must not repeat the names that an earlier key with its name has given
	return n.listJoined(from, inviter.Name, inviteStateKeys(serials)...)
}
