package recordnode

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

// checkKnows tells a program that could not read a record to upgrade. It takes that for an outage, and so loses nothing.
func checkKnows(request context.Context, set *record.Set) error {
	if set.Len() > 0 && set.Admitted().Format > transport.CallersFormat(request) {
		return wire.Unavailable.Refuse("this delivery takes a newer baton: upgrade yours, and run the same command again")
	}
	return nil
}

// checkPeerKnows refuses a record node whose program lacks the format in force. It would leave out the records that it
// can't read, and then say that it has caught up.
func (n *node) checkPeerKnows(request context.Context) error {
	if format := n.now().Offers(); format > transport.CallersFormat(request) {
		return wire.Unavailable.Refuse(fmt.Sprintf("the network's format %d takes a newer baton: upgrade this record node", format))
	}
	return nil
}

// beginnings has the format with which the network began, as each peer last told it. The zero value is ready.
type beginnings struct {
	mu   sync.Mutex
	told map[identity.ID]delivery.Format
}

// hear notes a peer's word, and returns the newest format that an honest node of net is sure to have told.
func (b *beginnings) hear(net *network.Network, peer identity.ID, format delivery.Format) delivery.Format {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.told == nil {
		b.told = map[identity.ID]delivery.Format{}
	}
	b.told[peer] = format
	var formats []delivery.Format
	for _, node := range net.Records {
		formats = append(formats, b.told[node.ID])
	}
	slices.Sort(formats)
	return formats[len(formats)-1-net.Faulty]
}

// recallFormat mends the node's copy of the network's file, if an older program has dropped the format from it.
func (n *node) recallFormat(net *network.Network, peer identity.ID, told delivery.Format) {
	if err := net.Recall(n.beginnings.hear(net, peer, told)); err != nil && n.unreadable.Allow() {
		n.log.Error("can't store the network's format", "err", err)
	}
}
