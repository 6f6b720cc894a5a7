// Package punch connects a recipient straight to an outbound-only relay, through the routers of both.
//
// The recipient shows the relay its ticket once, over a splice, and gets a permit. In that call each names
// its own IP address. For each connection, a middle relay then tells each end the other's port, and both dial.
// docs/design/custody.md has the rules, and journal/hole-punching.md the reasons.
package punch

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/system/cache"
)

const (
	// dialTimeout is for a permit and a try through each middle relay.
	dialTimeout = 10 * time.Second
	// maxPermits is how many permits each end remembers. A permit that is forgotten is asked for again.
	maxPermits = 4096
)

// A Caller punches for one download. It is safe for concurrent use.
type Caller struct {
	net      *network.Network
	client   *transport.Client
	delivery delivery.ID
	ticket   identity.Signature
	permits  *cache.Map[identity.ID, wire.PunchReply]
}

// NewCaller returns a Caller that shows ticket, which must be for the key of client.
func NewCaller(net *network.Network, client *transport.Client, id delivery.ID, ticket identity.Signature) *Caller {
	return &Caller{net, client.Fleeting(), id, ticket, cache.New[identity.ID, wire.PunchReply](maxPermits)}
}

// Dial opens a stream to an outbound-only relay that passes no middle relay, or fails.
// Behind a proxy it fails at once, and sends nothing.
func (c *Caller) Dial(ctx context.Context, relay network.Peer) (*transport.Stream, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	middles, failure := middlesOf(relay), errors.New("it has no middle relay")
	for _, middle := range middles {
		given, err := c.permit(ctx, relay, middles)
		if err != nil {
			return nil, err
		}
		stream, err := c.client.Punch(ctx, transport.Hole{Middle: middle, IP: ipOf(given.IP)}, relay.ID, given.Permit)
		if failure = err; err == nil || ctx.Err() != nil {
			return stream, err
		}
		if !errors.Is(err, transport.ErrNoCrossing) { // the relay may have restarted, or moved
			c.permits.Remove(relay.ID)
		}
	}
	c.permits.Remove(relay.ID) // this machine may have moved
	return nil, failure
}

func (c *Caller) permit(ctx context.Context, relay network.Peer, middles []string) (none wire.PunchReply, _ error) {
	if given, ok := c.permits.Get(relay.ID); ok {
		return given, nil
	}
	outside, err := c.client.LookFromOutside(ctx, middles)
	if err != nil {
		return none, err
	}
	request := wire.PunchRequest{Delivery: c.delivery, Ticket: c.ticket, IP: outside.IP.As16(), Steady: outside.Steady}
	given, err := transport.Do(ctx, c.client, relay, wire.Punch, request)
	if err == nil {
		err = c.net.CheckIP(ipOf(given.IP))
	}
	if err != nil {
		return none, err
	}
	c.permits.Add(relay.ID, given)
	return given, nil
}

func ipOf(ip [16]byte) netip.Addr { return netip.AddrFrom16(ip).Unmap() }

// middlesOf returns the addresses of a relay's middle relays, in a random order.
func middlesOf(relay network.Peer) (middles []string) {
	for _, addr := range network.Addrs(relay.Addr) {
		if middle, via := network.Middle(addr); via && len(middles) < roster.MiddleCount {
			middles = append(middles, middle)
		}
	}
	rand.Shuffle(len(middles), reflect.Swapper(middles))
	return middles
}
