package chain

import (
	"context"
	"errors"
	"sync"

	"baton/internal/connect/transport"
	"baton/internal/core/digest"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

func serveGateways(net *network.Network, news wire.GatewayNews) (wire.GatewayNews, error) {
	if err := net.TakePresentGateways(news.List); err != nil && !errors.Is(err, network.ErrFormerRoot) {
		return wire.GatewayNews{}, err
	}
	return wire.GatewayNews{List: net.SignedGateways()}, nil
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
	return transport.Blame(peer, net.TakeGateways(news.List))
}

// LearnGateways adopts the latest list by the present root key that a quorum of the record nodes shows.
func LearnGateways(ctx context.Context, client *transport.Client, net *network.Network) {
	present, answered := net.Newest(), 0
	for news, err := range wait.Each(present.Records, func(node network.Peer) (wire.GatewayNews, error) {
		return transport.Do(ctx, client, node, wire.Gateways, wire.GatewayNews{})
	}) {
		if err != nil {
			continue
		}
		_ = net.TakePresentGateways(news.List) // one node may lie
		if answered++; answered == present.Quorum() {
			return
		}
	}
}

// A Swap is the outcome of [SwapGateways].
type Swap struct {
	Answered int // the record nodes that answered
	Agreed   int // those that have the list which they were given
}

// SwapGateways gives net's list of gateways to every record node, and adopts a later list if a node has one. A
// replaced root key may be stolen, so its list is adopted only from more nodes than may lie.
func SwapGateways(ctx context.Context, client *transport.Client, net *network.Network) (swap Swap) {
	own, shown := wire.GatewayNews{List: net.SignedGateways()}, map[digest.Hash]int{}
	for news, err := range wait.Each(net.Newest().Records, func(node network.Peer) (wire.GatewayNews, error) {
		return transport.Do(ctx, client, node, wire.Gateways, own)
	}) {
		if err == nil {
			swap.Answered++
		}
		if err != nil || news.List == nil {
			continue
		}
		if own.List != nil && news.List.Hash() == own.List.Hash() {
			swap.Agreed++
		}
		take := net.TakePresentGateways
		if shown[news.List.Hash()]++; shown[news.List.Hash()] > net.Newest().Faulty {
			take = net.TakeGateways
		}
		_ = take(news.List) // one node may lie
	}
	return swap
}

// TellGateways gives net's list to the gateways on it. A recipient behind a proxy can learn a new gateway's key only
// from the gateways.
func TellGateways(ctx context.Context, client *transport.Client, net *network.Network) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, gateway := range net.Gateways() {
		group.Go(func() { // a gateway that misses the list gets it with the roster
			_, _ = transport.Do(ctx, client, gateway.Peer(), wire.Gateways, wire.GatewayNews{List: net.SignedGateways()})
		})
	}
}
