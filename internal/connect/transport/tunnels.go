package transport

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/core/network"
	"baton/internal/system/wait"
)

// gatewaySilence is how long a gateway may say nothing in a transfer before it is called, and how long it then has to answer.
const gatewaySilence = 1500 * time.Millisecond

// tunnels are the open connections through one gateway. If the gateway freezes they all stall together,
// and a transfer would blame each relay in turn. So the gateway is watched while a stream passes it.
type tunnels struct {
	heard atomic.Bool // something has come from the gateway since the last look

	mu       sync.Mutex
	open     map[*tunnel]bool
	streams  int
	endWatch context.CancelFunc
}

// A tunnel is one connection to a gateway.
type tunnel struct {
	net.Conn
	among  *tunnels
	stream bool
}

// add takes over a connection to the gateway. watch runs from the first stream until the last is closed.
func (ts *tunnels) add(ctx context.Context, conn net.Conn, stream bool, watch func(context.Context)) *tunnel {
	t := &tunnel{conn, ts, stream}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.open[t] = true
	if stream {
		if ts.streams++; ts.streams == 1 {
			ctx, ts.endWatch = context.WithCancel(context.WithoutCancel(ctx))
			go watch(ctx)
		}
	}
	return t
}

func (ts *tunnels) closeAll() {
	ts.mu.Lock()
	all := slices.Collect(maps.Keys(ts.open))
	ts.mu.Unlock()
	for _, t := range all {
		_ = t.Close()
	}
}

func (t *tunnel) Read(p []byte) (int, error) {
	n, err := t.Conn.Read(p)
	if n > 0 {
		t.among.heard.Store(true)
	}
	return n, err
}

func (t *tunnel) Close() error {
	ts := t.among
	ts.mu.Lock()
	if ts.open[t] && t.stream {
		if ts.streams--; ts.streams == 0 {
			ts.endWatch()
		}
	}
	delete(ts.open, t)
	ts.mu.Unlock()
	return t.Conn.Close()
}

// watchGateway closes the tunnels through g once it is silent while another gateway answers, so that their users dial
// that one. If none answers, the user's own line may be full or down, and the tunnels may yet recover.
func (c *Client) watchGateway(ctx context.Context, g network.Gateway, ts *tunnels) {
	for wait.Sleep(ctx, gatewaySilence) == nil {
		if ts.heard.Swap(false) {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(c.detour.net.Gateways()), func(other network.Gateway) bool {
			return other.ID == g.ID || !c.detour.only.Carries(other)
		})
		answers := func(g network.Gateway) bool { return c.answers(ctx, g) }
		if len(others) > 0 && !answers(g) && slices.ContainsFunc(others, answers) && !ts.heard.Load() {
			c.detour.noteFailure(g)
			ts.closeAll()
		}
	}
}

func (c *Client) answers(ctx context.Context, g network.Gateway) bool {
	ctx, cancel := context.WithTimeout(ctx, gatewaySilence)
	defer cancel()
	conn, err := c.enter(ctx, g)
	if err == nil {
		_ = conn.Close()
	}
	return err == nil
}
