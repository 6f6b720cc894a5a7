package dev

import (
	"context"
	"net"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/role/authority"
	"baton/internal/storage/nodedir"
)

// AnyPort asks for a gateway on a free loopback port.
const AnyPort = ":0"

const gatewayLimit = 10_000_000_000 / 8

// createGateways names the gateways in the network's file, and makes their folders. The gateways take the relays'
// regions and volunteers in turn.
func createGateways(ctx context.Context, options Options, operator *authority.Authority, ports *portPool) (nodes []Node, _ error) {
	var named []network.Gateway
	var folders []*nodedir.Node
	for i, addr := range options.Gateways {
		if addr == AnyPort {
			addr = ports.take()
		}
		key := identity.NewKey()
		node := newNode(options, nodedir.Gateway, i, key, addr)
		nodes, named = append(nodes, node), append(named, network.Gateway{ID: node.ID, Addr: addr, Region: regions[i%len(regions)], Volunteer: volunteerOf(i)})
		folders = append(folders, &nodedir.Node{
			Role: nodedir.Gateway, Dir: node.Dir, Key: key, Network: operator.Network, Listen: listenAt(ctx, addr), GatewayLimit: gatewayLimit,
		})
	}
	if err := operator.SetGateways(named); err != nil {
		return nil, err
	}
	for _, folder := range folders {
		if err := nodedir.Init(folder); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

// listenAt returns addr, or its port on loopback if only a proxy knows its name.
func listenAt(ctx context.Context, addr string) string {
	if _, err := transport.Resolve(ctx, addr); err != nil {
		_, port, _ := net.SplitHostPort(addr)
		return net.JoinHostPort("127.0.0.1", port)
	}
	return addr
}

func gatewayReady(ctx context.Context, client *transport.Client, node Node) error {
	folder, err := nodedir.Inspect(node.Dir)
	if err != nil {
		return err
	}
	return client.Probe(ctx, folder.Local())
}
