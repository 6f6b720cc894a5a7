package recordnode

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"baton/internal/connect/transport"
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/epoch"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// errBadItem means that a peer lies or is damaged. It then counts among the faulty, which
// may leave out what they like. So the merge goes on without the item.
var errBadItem = errors.New("the item is invalid")

// bad blames the peer for err, unless the cause is only that the peer knows a later epoch.
func bad(err error) error {
	if errors.Is(err, network.ErrUnknownEpoch) {
		return err
	}
	return fmt.Errorf("%w: %w", errBadItem, err)
}

func (n *node) mergeItems(ctx context.Context, net *network.Network, peer network.Peer, keys []digest.Hash, adopt bool) error {
	keys, err := n.mergeLarge(ctx, net, peer, keys, adopt)
	if err != nil {
		return err
	}
	for len(keys) > 0 {
		asked := keys[:min(len(keys), wire.MaxFetched)]
		reply, err := transport.Do(ctx, n.client, peer, wire.MergeItems, wire.ItemsRequest{Keys: asked, Attached: len(asked) > fewItems})
		if err != nil {
			return err
		}
		items := reply.Items
		if len(items) == 0 || len(items) > len(asked) {
			return errNoProgress
		}
		if err := n.storeItems(ctx, net, peer, asked[:len(items)], items, adopt); err != nil {
			return err
		}
		keys = keys[len(items):]
	}
	return nil
}

// mergeLarge fetches only the parts that differ of the large live deliveries among keys, and returns the other keys.
func (n *node) mergeLarge(ctx context.Context, net *network.Network, peer network.Peer, keys []digest.Hash, adopt bool) (others []digest.Hash, _ error) {
	for _, key := range keys {
		request := wire.ItemsRequest{Keys: []digest.Hash{key}}
		if id := delivery.ID(key); n.live.has(id) {
			rs, err := n.store.replicaState(id)
			if err != nil {
				return nil, err
			}
			request.Have = rs.Set.PartSums()
		}
		if request.Have == nil {
			others = append(others, key)
		} else if err := n.mergePages(ctx, net, peer, request, adopt); err != nil {
			return nil, err
		}
	}
	return others, nil
}

// storeItems merges one reply, and then the rest of any item of which it has only a page.
func (n *node) storeItems(ctx context.Context, net *network.Network, peer network.Peer, keys []digest.Hash, items []*wire.Item, adopt bool) error {
	prints, writes := make([]digest.Hash, len(items)), make([]func(*txn) error, len(items))
	_ = onAllCores(len(items), func(i int) error {
		if items[i] != nil && slices.ContainsFunc(items[i].Entries, isReleaseVote) {
			prints[i] = fingerprint(codec.Encode(items[i].Entries))
		}
		return nil
	})
	vouched := n.vouched(ctx, net, peer, keys, prints)
	since := n.releasedSince(ctx, net, peer, keys, items, vouched)
	failed := onAllCores(len(items), func(i int) (err error) {
		writes[i], err = n.checkItem(peer, keys[i], items[i], adopt, vouched[i], since[i])
		if errors.Is(err, errBadItem) {
			n.noteBad(peer, keys[i], err)
			items[i], err = nil, nil
		}
		return err
	})
	writes = slices.DeleteFunc(writes, func(write func(*txn) error) bool { return write == nil })
	if err := errors.Join(failed, n.store.updateAll(ctx, writes)); err != nil {
		return err
	}
	for i, item := range items {
		if item != nil && item.Next != nil {
			if err := n.mergePages(ctx, net, peer, wire.ItemsRequest{Keys: keys[i : i+1], From: *item.Next}, adopt); err != nil {
				return err
			}
		}
	}
	return nil
}

// mergePages fetches all remaining pages of one delivery. A later page can depend on something that the peer has
// learned since the first, so after an invalid page the merge starts again.
func (n *node) mergePages(ctx context.Context, net *network.Network, peer network.Peer, request wire.ItemsRequest, adopt bool) error {
	for {
		reply, err := transport.Do(ctx, n.client, peer, wire.MergeItems, request)
		if err != nil {
			return err
		} else if len(reply.Items) != 1 {
			return errNoProgress
		}
		since := n.releasedSince(ctx, net, peer, request.Keys, reply.Items, nil)
		write, err := n.checkItem(peer, request.Keys[0], reply.Items[0], adopt, false, since[0])
		if errors.Is(err, errBadItem) && request.From == (record.Place{}) {
			n.noteBad(peer, request.Keys[0], err)
			return nil
		} else if err == nil && write != nil {
			err = n.store.update(ctx, write)
		}
		if err != nil || reply.Items[0].Next == nil {
			return err
		}
		request.From = *reply.Items[0].Next
	}
}

// checkItem verifies a peer's item, and returns the write that merges it, or nil
// if it has no news. What only a later version can read is left out.
func (n *node) checkItem(peer network.Peer, key digest.Hash, item *wire.Item, adopt, vouched bool, since epoch.Number) (func(*txn) error, error) {
	switch {
	case item == nil:
		return nil, bad(errors.New("the peer lists it and lacks it"))
	case item.InviteState != nil:
		return n.checkInviteState(peer, key, item.InviteState)
	case item.Filing != nil:
		return n.checkFiling(key, item.Filing)
	case item.Deputation != nil:
		return n.checkDeputation(key, *item.Deputation)
	case !adopt:
		item.Open = nil
	}
	return n.checkDelivery(delivery.ID(key), item, vouched, since)
}

func (n *node) checkInviteState(peer network.Peer, key digest.Hash, encoded []byte) (func(*txn) error, error) {
	inviteState, err := record.DecodeInviteState(encoded)
	if err != nil {
		n.noteUnreadable(key)
		return nil, nil
	} else if inviteStateKey(inviteState.Serial) != key {
		return nil, bad(errNoProgress)
	}
	report, err := inviteState.Check(n.net)
	if err != nil {
		return nil, bad(err)
	}
	write, err := n.weigh(peer.ID, report)
	if write == nil {
		return nil, err
	}
	return n.unverified.noting(inviteState.Serial, write), err
}

// checkDelivery is like [node.checkItem], for a delivery. It accepts no release of an epoch before since.
func (n *node) checkDelivery(id delivery.ID, item *wire.Item, vouched bool, since epoch.Number) (func(*txn) error, error) {
	var verified *record.Set
	if vouched { // before the look at the store, which waits for any commit
		verified, _ = record.Restore(n.net, id, item.Entries) // nil if some are unreadable
	}
	rs, err := n.store.replicaState(id)
	if err != nil {
		return nil, err
	}
	skipped := 0
	if verified == nil {
		verified, skipped, err = rs.Set.AddReadable(item.Entries...)
	} else {
		verified = rs.Set.Merge(verified)
	}
	if skipped > 0 || verified != nil && verified.Len() == 0 {
		n.noteUnreadable(digest.Hash(id))
	}
	if err != nil {
		return nil, bad(err)
	} else if rs.Set.Merge(verified) == rs.Set && len(item.Open) == 0 || n.checkForged(rs, verified) != nil {
		return nil, nil
	}
	attachments := map[digest.Hash][]byte{}
	for _, data := range item.Attachments {
		attachments[statement.AttachmentHash(data)] = data
	}
	return func(t *txn) error {
		return t.edit(id, func(rs record.ReplicaState) (record.ReplicaState, error) {
			if (record.ReplicaState{Epoch: since, Set: rs.Set, Notes: rs.Notes}).Forges(verified) {
				return rs, errLoneRelease
			} else if err := n.checkForged(rs, verified); err != nil {
				return rs, err
			}
			for _, hash := range verified.Attachments(rs.Set) {
				if data, ok := attachments[hash]; ok {
					t.attach(id, hash, data)
				}
			}
			return t.adopt(n.learn(rs, verified, t.now), item), nil
		})
	}, nil
}

// adopt returns rs with the open proposals of a peer's item.
func (t *txn) adopt(rs record.ReplicaState, item *wire.Item) record.ReplicaState {
	if len(item.Open) > 0 {
		rs = rs.Adopt(item.Open, item.Ages, t.now)
		for _, p := range rs.Open { // those who voted for them may be leaving
			t.want(rs.Set.ID(), record.Attachments(p.Statement))
		}
	}
	return rs
}

func (n *node) noteUnreadable(key digest.Hash) {
	if n.unreadable.Allow() {
		n.log.Warn("a record node has statements that this version can't read; upgrade this node", "item", delivery.ID(key).Short())
	}
}

func (n *node) noteBad(peer network.Peer, key digest.Hash, err error) {
	n.badItems.Add(1)
	if n.unreadable.Allow() {
		n.log.Warn("a record node is damaged or lies; tell its operator", "peer", peer.ID.Short(), "addr", peer.Addr, "item", delivery.ID(key).Short(), "err", err)
	}
}
