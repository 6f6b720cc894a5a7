package dev

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
)

// Ports are reserved in blocks, below the range that systems use for outgoing connections. A block is taken only if
// all its ports are free, so one live node protects the ports of its stopped neighbours. A block's first port belongs
// to no node. It is held until the nodes listen, to keep out another cluster that is starting.
const (
	firstPort  = 10000
	lastPort   = 32767
	blockPorts = 16
)

// A portPool hands out loopback addresses.
type portPool struct {
	free   []string
	guards []net.Listener
}

func loopback(port int) string {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(port)).String()
}

// GuardOf returns the first address of the block that contains addr. While somebody listens there, other clusters
// keep out of the block.
func GuardOf(addr string) (guard string, ok bool) {
	at, err := netip.ParseAddrPort(addr)
	port := int(at.Port())
	return loopback(port - (port-firstPort)%blockPorts), err == nil && port > firstPort && port <= lastPort
}

// reserve returns a pool of n addresses, from blocks that none of nodes uses.
func reserve(ctx context.Context, n int, nodes []Node) (*portPool, error) {
	pool := new(portPool)
	for runner := runnerOf(ctx); runner != nil && len(pool.free) < n; {
		pool.free = append(pool.free, runner.NewAddr())
	}
	for _, block := range rand.Perm((lastPort + 1 - firstPort) / blockPorts) {
		if len(pool.free) >= n {
			break
		}
		var addrs []string
		for i := range blockPorts {
			addrs = append(addrs, loopback(firstPort+block*blockPorts+i))
		}
		if !slices.ContainsFunc(nodes, func(n Node) bool { return slices.Contains(addrs, n.Addr) }) {
			pool.try(ctx, addrs)
		}
	}
	if len(pool.free) < n {
		pool.giveBack()
		return nil, errors.New("too few loopback ports are free")
	}
	return pool, nil
}

func (p *portPool) try(ctx context.Context, addrs []string) {
	var config net.ListenConfig
	guard, err := config.Listen(ctx, "tcp", addrs[0])
	if err != nil {
		return
	}
	for _, addr := range addrs[1:] {
		probe, err := config.Listen(ctx, "tcp", addr)
		if err != nil {
			_ = guard.Close()
			return
		}
		_ = probe.Close()
	}
	p.guards, p.free = append(p.guards, guard), append(p.free, addrs[1:]...)
}

func (p *portPool) take() (addr string) {
	addr, p.free = p.free[0], p.free[1:]
	return addr
}

func (p *portPool) giveBack() {
	for _, guard := range p.guards {
		_ = guard.Close()
	}
}
