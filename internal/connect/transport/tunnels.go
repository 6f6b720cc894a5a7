package transport

import (
	"context"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/core/network"
	"baton/internal/system/wait"
)

// gatewaySilence is how long a gateway may keep a caller waiting before the client probes it, and how long it then
// has to answer the probe.
const gatewaySilence = 1500 * time.Millisecond

// tunnels are the open connections through one gateway. If the gateway freezes they all stall together,
// and their users would blame each node in turn. So the gateway is watched while any is open.
type tunnels struct {
	heard atomic.Bool // something has come from the gateway since the last look

	asking  wait.Mutex
	askedAt time.Time // see [Client.checkCarries]

	mu       sync.Mutex
	open     map[*tunnel]bool
	endWatch context.CancelFunc
}

// A tunnel is one connection to a gateway.
type tunnel struct {
	net.Conn
	carrier io.ReadWriter // the connection itself, until a [Door] leaves its TLS
	among   *tunnels
	stream  bool
	asked   atomic.Bool // it was written to, and has had neither an answer nor a look since
}

// add takes over a connection to the gateway. watch runs from the first connection until the last is closed.
func (ts *tunnels) add(ctx context.Context, conn net.Conn, stream bool, watch func(context.Context)) *tunnel {
	t := &tunnel{Conn: conn, carrier: conn, among: ts, stream: stream}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.open[t] = true; len(ts.open) == 1 {
		ctx, ts.endWatch = context.WithCancel(context.WithoutCancel(ctx))
		go watch(ctx)
	}
	return t
}

// awaited reports whether a stream or a call waits for the gateway. A call counts only once, since a node may take long to answer it.
func (ts *tunnels) awaited() (awaited bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for t := range ts.open {
		awaited = t.asked.Swap(false) || t.stream || awaited
	}
	return awaited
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
	n, err := t.carrier.Read(p)
	if n > 0 {
		t.asked.Store(false)
		t.among.heard.Store(true)
	}
	return n, err
}

func (t *tunnel) Write(p []byte) (int, error) {
	t.asked.Store(true)
	return t.carrier.Write(p)
}

func (t *tunnel) Close() error {
	ts := t.among
	ts.mu.Lock()
	if delete(ts.open, t); len(ts.open) == 0 {
		ts.endWatch()
	}
	ts.mu.Unlock()
	return t.Conn.Close()
}

// watchGateway closes the tunnels through g once it is silent while another gateway answers, so that their users dial
// that one. If none answers, the user's own line may be full or down, and the tunnels may yet recover.
func (c *Client) watchGateway(ctx context.Context, g network.Gateway, ts *tunnels) {
	for wait.Sleep(ctx, gatewaySilence) == nil {
		if ts.heard.Swap(false) || !ts.awaited() {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(Gateways(c.detour.net)), func(other network.Gateway) bool {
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
