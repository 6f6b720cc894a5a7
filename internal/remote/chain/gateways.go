package chain

import (
	"context"
	"errors"
	"sync"

	"baton/internal/connect/transport"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

func serveGateways(net *network.Network, news wire.GatewayNews) (wire.GatewayNews, error) {
	err := news.Give(func(list *signed.Message) error {
		if err := net.TakePresentGateways(list); !errors.Is(err, network.ErrFormerRoot) {
			return err
		}
		return nil
	})
	return wire.GatewaysOf(net), err
}

// askAll is like [Ask], but also adopts the gateways that peer knows. An earlier version of baton knows none.
func askAll(ctx context.Context, client *transport.Client, net *network.Network, peer network.Peer) error {
	if err := Ask(ctx, client, net, peer); err != nil {
		return err
	}
	news, err := transport.Do(ctx, client, peer, wire.Gateways, wire.GatewayNews{})
	if errors.Is(err, transport.ErrOlder) {
		return nil
	} else if err != nil {
		return err
	}
	return transport.Blame(peer, news.Give(net.TakeGateways))
}

// LearnGateways adopts the latest list by the present root key that a quorum of the record nodes shows. Its error,
// of class [fault.Later], says that fewer have answered.
func LearnGateways(ctx context.Context, client *transport.Client, net *network.Network) error {
	present, answered := net.Newest(), 0
	for news, err := range wait.Each(present.Records, func(node network.Peer) (wire.GatewayNews, error) {
		return transport.Do(ctx, client, node, wire.Gateways, wire.GatewayNews{})
	}) {
		if err != nil {
			continue
		}
		_ = news.Give(net.TakePresentGateways) // one node may lie
		if answered++; answered == present.Quorum() {
			return nil
		}
	}
	return fault.Later.Errorf("only %d of the %d record nodes have shown the network's gateways", answered, len(present.Records))
}

// MergeGateways adopts the lists by the present root key that one record node has, if it answers and they are later.
func MergeGateways(ctx context.Context, client *transport.Client, net *network.Network, node network.Peer) {
	if news, err := transport.Do(ctx, client, node, wire.Gateways, wire.GatewayNews{}); err == nil {
		_ = news.Give(net.TakePresentGateways) // it may lie
	}
}

// A Swap is the outcome of [SwapGateways].
type Swap struct {
	Answered int // the record nodes that answered
	Agreed   int // those that have the lists which they were given
}

// SwapGateways gives net's list of gateways to every record node, and adopts a later list if a node has one. A
// replaced root key may be stolen, so its list is adopted only from more nodes than may lie.
func SwapGateways(ctx context.Context, client *transport.Client, net *network.Network) (swap Swap) {
	own, shown := wire.GatewaysOf(net), map[digest.Hash]int{}
	for news, err := range wait.Each(net.Newest().Records, func(node network.Peer) (wire.GatewayNews, error) {
		return transport.Do(ctx, client, node, wire.Gateways, own)
	}) {
		if err != nil {
			continue
		}
		if swap.Answered++; isShown(own.List, news.List) && isShown(own.Web, news.Web) {
			swap.Agreed++
		}
		if news.List != nil && isShown(news.List, news.Web) { // or one node would count twice
			news.Web = nil
		}
		_ = news.Give(func(list *signed.Message) error { // one node may lie
			if list == nil {
				return nil
			} else if shown[list.Hash()]++; shown[list.Hash()] > net.Newest().Faulty {
				return net.TakeGateways(list)
			}
			return net.TakePresentGateways(list)
		})
	}
	return swap
}

// isShown reports whether a node has shown own, or there is none to show.
func isShown(own, shown *signed.Message) bool {
	return own == nil || shown != nil && shown.Hash() == own.Hash()
}

// TellGateways gives net's list to the gateways on it. A recipient behind a proxy can learn a new gateway's key only
// from the gateways.
func TellGateways(ctx context.Context, client *transport.Client, net *network.Network) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, gateway := range net.Gateways() {
		group.Go(func() { // a gateway that misses the list gets it with the roster
			_, _ = transport.Do(ctx, client, gateway.Peer(), wire.Gateways, wire.GatewaysOf(net))
		})
	}
}
