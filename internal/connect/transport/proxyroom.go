package transport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"baton/internal/core/fault"
	"baton/internal/system/wait"
)

const (
	// enoughTunnels is what the manual asks of a proxy.
	enoughTunnels = 32
	// fullPause is the time between requests to a full proxy while none of this process's tunnels closes. Other
	// programs may use the same allowance.
	fullPause = 100 * time.Millisecond
)

// errProxyFull means that a proxy allows no further connection at the moment.
var errProxyFull = errors.New("too many connections for the proxy")

// A proxyRoom is what this process knows of the number of tunnels that one proxy allows.
type proxyRoom struct {
	host  string
	queue wait.Mutex

	mu      sync.Mutex
	open    map[*proxied]bool
	asking  int
	most    int // tunnels that were lately open at once
	mostAt  time.Time
	vacant  int // tunnels that have closed since the proxy was last full, and that nobody has replaced
	waiting int
	freed   wait.Signal // for the first of those who wait
}

var proxyRooms sync.Map // by address

func roomAt(host string) *proxyRoom {
	found, _ := proxyRooms.LoadOrStore(host, &proxyRoom{host: host, open: map[*proxied]bool{}})
	return found.(*proxyRoom)
}

// A proxied connection is a tunnel through a proxy.
type proxied struct {
	net.Conn
	addr      string
	room      *proxyRoom
	closeIdle func() // closes the idle connections of its pool; or nil
}

func (p *proxied) Close() error {
	defer p.room.count(p, false)
	return p.Conn.Close()
}

type closeIdleKey struct{}

func (r *proxyRoom) change(apply func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	apply()
}

// count notes that a tunnel has opened or closed.
func (r *proxyRoom) count(p *proxied, open bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if open {
		r.open[p] = true
	}
	if len(r.open) >= r.most || time.Since(r.mostAt) > dialTimeout {
		r.most, r.mostAt = len(r.open), time.Now()
	}
	if !open && r.open[p] {
		delete(r.open, p)
		r.vacant++
		r.freed.Raise()
	}
}

// A tunneler asks a proxy once for a tunnel.
type tunneler func(addr string) (net.Conn, error)

// dial gets a tunnel to addr. While the proxy is full, dials wait in a queue and ask again.
func (r *proxyRoom) dial(ctx context.Context, addr string, ask tunneler) (net.Conn, error) {
	var full bool
	r.change(func() { full = r.waiting > 0 })
	for refusals, sure := 0, full; ; refusals++ {
		if full && r.await(ctx) != nil {
			return nil, r.failure()
		}
		r.change(func() { r.asking++ })
		conn, err := ask(addr)
		r.change(func() { r.asking-- })
		if err == nil {
			p := &proxied{Conn: conn, addr: addr, room: r}
			p.closeIdle, _ = ctx.Value(closeIdleKey{}).(func())
			r.count(p, true)
			return p, nil
		}
		wasFull := sure // room may have come free only after the refusal, so that gives one more try
		if sure = r.isFull(addr, err, ask); !sure && (!wasFull || !errors.Is(err, errForbidden)) {
			return nil, err
		}
		if full = true; sure {
			r.change(func() { r.vacant = 0 })
		}
		if sure && refusals > 0 { // so it is more than a tunnel whose end the proxy has yet to see
			r.report(ctx, addr)
		}
	}
}

// isFull reports whether err refuses a further connection, and not the address. Most proxies answer both alike, so
// it goes by the answer for an address to which a tunnel is open.
func (r *proxyRoom) isFull(addr string, err error, ask tunneler) bool {
	var allowed []string
	r.change(func() {
		for p := range r.open {
			allowed = append(allowed, p.addr)
		}
	})
	if !errors.Is(err, errForbidden) || len(allowed) == 0 {
		return errors.Is(err, errProxyFull)
	} else if slices.Contains(allowed, addr) {
		return true
	}
	conn, err := ask(allowed[0])
	if err == nil {
		_ = conn.Close()
	}
	return errors.Is(err, errForbidden)
}

// await returns when it is the caller's turn, and there may be room. It closes idle connections to make some.
func (r *proxyRoom) await(ctx context.Context) error {
	r.change(func() { r.waiting++ })
	defer r.change(func() { r.waiting-- })
	if err := r.queue.LockContext(ctx); err != nil {
		return err
	}
	defer r.queue.Unlock()
	defer r.change(func() { r.vacant, r.freed = max(r.vacant-1, 0), nil })
	r.mu.Lock()
	r.freed = wait.NewSignal()
	open, vacant, freed := slices.Collect(maps.Keys(r.open)), r.vacant, r.freed
	r.mu.Unlock()
	if vacant > 0 {
		return nil
	}
	for _, p := range open {
		if p.closeIdle != nil {
			p.closeIdle()
		}
	}
	pause, cancel := context.WithTimeout(ctx, fullPause)
	defer cancel()
	freed.Await(pause)
	return ctx.Err()
}

// report tells the user and the transfer that a dial waits. A request that is still unanswered counts as allowed,
// since a proxy refuses sooner than it connects.
func (r *proxyRoom) report(ctx context.Context, addr string) {
	noteObstacle(ctx, addr, r.failure())
	var allowed int
	r.change(func() { allowed = max(r.most, len(r.open)+r.asking) })
	noteCrowded(ctx, allowed)
}

func (r *proxyRoom) failure() error {
	return fault.WithHint(&ProxyError{"the proxy " + r.host + " limits how many connections may be open", errProxyFull},
		fmt.Sprintf("ask whoever runs the proxy to allow this computer at least %d connections at once for each transfer", enoughTunnels))
}
