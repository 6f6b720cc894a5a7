package recordnode

import (
	"context"
	"errors"
	"slices"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/epoch"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/remote/chain"
	"baton/internal/system/wait"
)

// retire erases the key of a node that has been removed, once a quorum of the newest epoch has taken
// over and shown the record, and so needs nothing more from it. The node keeps the key in memory until it is switched off.
func (n *node) retire(ctx context.Context, t *tenure) {
	if !t.net.Ever(func(in *network.Network) bool { return in.IsRecordNode(n.key.ID()) }) {
		return
	}
	for ; ctx.Err() == nil && !n.keyErased.Load(); _ = wait.Sleep(ctx, tick) {
		if !n.recordIsShown(ctx) || n.now() != t.net || n.stage(t) != wire.Retired {
			continue
		}
		if err := n.dir.EraseKey(); err != nil {
			n.log.Error("this node has retired, and can't erase its key: destroy it by hand", "err", err)
			return
		}
		n.keyErased.Store(true)
		n.log.Info("this node has retired, and has erased its key: it can be switched off")
	}
}

// recordIsShown reports whether a quorum of the newest epoch has taken over, and knows every delivery that this node
// has in custody.
func (n *node) recordIsShown(ctx context.Context) bool {
	var none delivery.ID // so that the nodes are asked in any case. They answer only once they have taken over
	_, unrecorded, err := n.quorum.Survey(ctx, append(n.live.handedOff(), none))
	return err == nil && !slices.ContainsFunc(unrecorded, func(id delivery.ID) bool { return id != none })
}

// Once an epoch is over, its nodes' keys may be stolen, for example from a backup, and used to sign a release. The
// current nodes would then renew that release. So an earlier epoch's release counts only if that epoch handed it
// over.

var (
	errForged      = wire.Forbidden.Refuse("the release was signed after its epoch had ended")
	errLoneRelease = errors.New("too few record nodes have the release of an earlier epoch that it shows")
)

// checkForged refuses a release by an epoch that the node has taken over from, if that epoch did not announce it.
// The commit checks again, since the release's votes may arrive separately.
func (n *node) checkForged(own record.ReplicaState, verified *record.Set) error {
	if own.Epoch = n.store.taken(); own.Forges(verified) {
		return errForged
	}
	return nil
}

// horizon returns the earliest epoch whose releases the node accepts from a single peer. That is the epoch that it
// copies, or takes over from.
func (n *node) horizon(net *network.Network) epoch.Number {
	if net.Previous() != nil && net.IsRecordNode(n.key.ID()) && n.store.taken() < net.Epoch {
		return net.Epoch - 1
	}
	return net.Epoch
}

// releasedSince returns, for each of source's items, the earliest epoch whose release counts in it. Any epoch
// counts if the item is vouched for, or if more than f nodes of one epoch have a release. Only a node that has
// missed epochs has to ask.
func (n *node) releasedSince(ctx context.Context, net *network.Network, source network.Peer, keys []digest.Hash, items []*wire.Item, vouched []bool) []epoch.Number {
	horizon, since := n.horizon(net), make([]epoch.Number, len(items))
	var doubted []int
	for i, item := range items {
		if n.store.taken() >= horizon || i < len(vouched) && vouched[i] || item == nil {
			continue
		}
		if slices.ContainsFunc(item.Entries, func(e record.Entry) bool {
			vote, err := signed.Decode[statement.ReleaseVote](e.Statement)
			return err == nil && vote.Epoch < horizon
		}) {
			since[i], doubted = horizon, append(doubted, i)
		}
	}
	if len(doubted) == 0 {
		return since
	}
	epochs := []*network.Network{net, net}
	if horizon < net.Epoch {
		epochs[1] = net.Previous()
	}
	type answer struct {
		from   identity.ID
		prints []digest.Hash
	}
	peers := slices.DeleteFunc(n.others(epochs[0].Records, epochs[1].Records), func(p network.Peer) bool { return p.ID == source.ID })
	answers := make(chan answer, len(peers))
	for _, peer := range peers {
		go func() {
			quick, cancel := transport.WhileMoving(ctx, sumsTimeout)
			defer cancel()
			reply, _ := chain.Do(quick, n.client, net, peer, wire.MergePrints, wire.ItemsRequest{Keys: keys})
			answers <- answer{peer.ID, reply.Prints}
		}()
	}
	holders := make([][]identity.ID, len(items))
	confirm := func(from identity.ID, has func(i int) bool) {
		doubted = slices.DeleteFunc(doubted, func(i int) bool {
			if has(i) {
				holders[i] = append(holders[i], from)
			}
			if slices.ContainsFunc(epochs, func(in *network.Network) bool { return hasHonestNode(in, holders[i]) }) {
				since[i] = epoch.First
			}
			return since[i] == epoch.First
		})
	}
	confirm(source.ID, func(int) bool { return true })
	for left := len(peers); left > 0 && len(doubted) > 0; left-- {
		a := <-answers
		confirm(a.from, func(i int) bool { return i < len(a.prints) && a.prints[i] != digest.Hash{} })
	}
	return since
}

func hasHonestNode(net *network.Network, nodes []identity.ID) bool {
	return len(slices.DeleteFunc(slices.Clone(nodes), func(id identity.ID) bool { return !net.IsRecordNode(id) })) > net.Faulty
}
