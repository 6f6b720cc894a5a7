package chain

import (
	"context"
	"errors"
	"sync"

	"baton/internal/connect/transport"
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

// SwapGateways gives net's list of gateways to every record node, and adopts a later list if a node has one. It
// returns how many nodes have the list that it gave.
func SwapGateways(ctx context.Context, client *transport.Client, net *network.Network) (agreed int) {
	own := wire.GatewayNews{List: net.SignedGateways()}
	for news, err := range wait.Each(net.Newest().Records, func(node network.Peer) (wire.GatewayNews, error) {
		return transport.Do(ctx, client, node, wire.Gateways, own)
	}) {
		if err != nil || news.List == nil {
			continue
		}
		if own.List != nil && news.List.Hash() == own.List.Hash() {
			agreed++
		}
		_ = net.TakePresentGateways(news.List) // one node may lie
	}
	return agreed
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
