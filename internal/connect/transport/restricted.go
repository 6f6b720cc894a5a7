package transport

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// gatewayListLife is how long a restricted delivery relies on what a gateway has said of the network's gateways.
const gatewayListLife = time.Minute

var errRestricted = errors.New("this computer reaches relays only through gateways, and the delivery is restricted to regions or volunteers that have none")

// The hints for a delivery that no gateway may carry. One that is sent by an upload link can't be widened.
const (
	WidenHint   = "use another connection, or have the sender allow a gateway's region or volunteer with `baton widen`, and then start again"
	NewLinkHint = "use another connection, or have the files sent by a new upload link that allows a gateway's region or volunteer"
)

func (d detour) refusal() error {
	if d.byUploadLink {
		return fault.WithHint(errRestricted, NewLinkHint)
	}
	return fault.WithHint(errRestricted, WidenHint)
}

// ErrNoMiddle is why an outbound-only relay is not asked for the pieces of a restricted delivery.
var ErrNoMiddle = fault.Later.Errorf("it has no open port, and a restricted delivery passes no middle relay")

// Within returns a client like c for a delivery's pieces. It uses only the gateways that the delivery's restriction
// allows, and opens no stream through a middle relay. The offer decides what a refusal advises.
func (c *Client) Within(only roster.Filter, offer statement.Offer) *Client {
	if only.IsZero() {
		return c
	}
	d := c.detour
	d.only, d.byUploadLink = only, offer.Requested() != nil
	return c.withDetour(d)
}

// CheckWayForLink returns an error if c reaches the record nodes only through gateways, and none that an upload
// link's restriction allows answers. The record nodes stand for the relays, which only the link's owner is shown.
func (c *Client) CheckWayForLink(ctx context.Context, only roster.Filter) error {
	d := c.detour
	if only.IsZero() || d.routes == nil || !d.isDetoured() {
		return nil
	}
	d.only, d.byUploadLink = only, true
	call, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	var tries sync.WaitGroup
	var found atomic.Bool
	for _, g := range Gateways(d.net) {
		tries.Go(func() {
			if c.withDetour(d).checkCarries(call, g) == nil {
				found.Store(true)
				cancel()
			}
		})
	}
	for _, node := range d.net.Newest().Records { // a gateway may just have been quicker so far
		tries.Go(func() {
			if conn, err := c.connectDirectly(call, node, nil); err == nil {
				_ = conn.Close()
				found.Store(true)
				cancel()
			}
		})
	}
	tries.Wait()
	if ctx.Err() != nil || found.Load() {
		return context.Cause(ctx)
	} else if slices.ContainsFunc(Gateways(d.net), only.Carries) {
		return fault.WithHint(fault.Later.Errorf("this computer reaches relays only through gateways, and none that the upload link allows can be reached"),
			"the link is still unused; use another connection, or ask the network's operator which gateways your proxy must let through")
	}
	return fault.Later.Wrap(d.refusal())
}

// checkCarries returns [errRestricted] unless c's pieces may pass g. The operator may have given g another region since
// this computer last heard, so it first asks g for the newest signed list.
func (c *Client) checkCarries(ctx context.Context, g network.Gateway) error {
	d := c.detour
	if d.only.IsZero() {
		return nil
	}
	ts := d.through(g)
	ts.asking.Lock()
	defer ts.asking.Unlock()
	var err error
	if time.Since(ts.askedAt) > gatewayListLife {
		var news wire.GatewayNews
		if news, err = Do(ctx, c, g.Peer(), wire.Gateways, wire.GatewayNews{}); err == nil {
			_ = news.Give(d.net.TakePresentGateways) // the roster brings the list too
			ts.askedAt = time.Now()
		}
	}
	if !slices.ContainsFunc(Gateways(d.net), func(now network.Gateway) bool { return now.ID == g.ID && d.only.Carries(now) }) {
		return d.refusal()
	}
	return err
}

// keepWithin closes a tunnel through g once c's pieces may no longer pass g. It returns when the tunnel is closed.
func (c *Client) keepWithin(ctx context.Context, g network.Gateway, tunnel *socket) {
	for !c.detour.only.IsZero() {
		select {
		case <-tunnel.closed:
			return
		case <-time.After(gatewaySilence):
		}
		call, cancel := context.WithTimeout(context.WithoutCancel(ctx), dialTimeout)
		if errors.Is(c.checkCarries(call, g), errRestricted) {
			_ = tunnel.Close()
		}
		cancel()
	}
}
