package follow

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

const locateTimeout = 8 * time.Second

// locateLoop finds a relay's own address of one family, if its settings name no
// host. A record node sees only the family by which a check-in happens to come.
func (f *Follower) locateLoop(ctx context.Context, family network.Family) {
	port, hostless := strings.CutPrefix(f.config.Node.Relay.Addr, ":")
	for hostless && !f.config.Node.Relay.OutboundOnly && f.locate[family].Await(ctx) {
		if ip := f.seenAt(ctx, family); ip.IsValid() {
			if f.setLocated(family, net.JoinHostPort(ip.String(), port)) && family == network.IPv4 {
				f.noteSeenAt(ip)
			}
		}
		_ = wait.Sleep(ctx, f.pace().Down)
	}
}

// relocate has the relay's addresses looked up again. It does not block.
func (f *Follower) relocate() {
	for _, s := range f.locate {
		s.Raise()
	}
}

func (f *Follower) setLocated(family network.Family, addr string) (changed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if changed = f.located[family] != addr; changed {
		f.located[family] = addr
		f.checkInEverywhere()
	}
	return changed
}

// seenAt returns the address that most record nodes see when they are called over
// family. It is only a hint: each of them calls the relay back there.
func (f *Follower) seenAt(ctx context.Context, family network.Family) (best netip.Addr) {
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	client := transport.NewClient(f.config.Node.Key, f.config.Client.Line())
	defer client.Close()
	n := f.config.Node.Network.Newest()
	answers, votes := make(chan netip.Addr, len(n.Records)), map[netip.Addr]int{}
	for _, node := range n.Records {
		go func() { answers <- askSource(ctx, client, node, family) }()
	}
	for range n.Records {
		if ip := <-answers; ip.IsValid() && network.FamilyOf(ip) == family {
			if votes[ip]++; votes[ip] > votes[best] {
				best = ip
			}
		}
		if votes[best] > n.Faulty {
			break
		}
	}
	return best
}

// askSource returns the zero address if node does not answer over family.
func askSource(ctx context.Context, client *transport.Client, node network.Peer, family network.Family) (source netip.Addr) {
	for _, addr := range network.Addrs(node.Addr) {
		resolved, _ := transport.Resolve(ctx, addr)
		if i := slices.IndexFunc(resolved, func(a netip.AddrPort) bool { return network.FamilyOf(a.Addr()) == family }); i >= 0 {
			text, _ := transport.Do(ctx, client, network.Peer{ID: node.ID, Addr: resolved[i].String()}, wire.Source, wire.None{})
			source, _ = netip.ParseAddr(text)
			break
		}
	}
	return source
}
