// Package farline puts a command behind a slow, long line, and counts what crosses it.
// The line is a proxy on loopback, so it needs no root and no namespace.
package farline

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"baton/internal/system/wait"
)

const (
	// A packet has a millisecond's bytes, and at least leastPacketBytes.
	leastPacketBytes = 4096
	// queuePackets is what the kernel may hold of one connection before the line.
	queuePackets = 8
)

// A Shape is a line's rate each way, in bytes a second, and its round trip. The zero value is no limit.
type Shape struct {
	Rate      int64
	RoundTrip time.Duration
}

func (s Shape) packetBytes() int { return max(int(s.Rate/1000), leastPacketBytes) }

// A Line is shared by all the connections through it.
type Line struct {
	// Bytes counts both ways. Turns counts how often a caller spoke after a node had.
	Bytes, Turns atomic.Int64

	shape    Shape
	allowed  func(addr string) bool
	up, down *rate.Limiter
	server   *httptest.Server
}

// Open returns a line to the addresses that are allowed.
func Open(shape Shape, allowed func(addr string) bool) *Line {
	limit := rate.Inf
	if shape.Rate > 0 {
		limit = rate.Limit(shape.Rate)
	}
	burst := max(leastPacketBytes, int(shape.Rate/250)) // a fast line makes up for timers that are late
	l := &Line{shape: shape, allowed: allowed, up: rate.NewLimiter(limit, burst), down: rate.NewLimiter(limit, burst)}
	l.server = httptest.NewServer(http.HandlerFunc(l.tunnel))
	return l
}

// Env has the variables that send a command through l.
func (l *Line) Env() []string {
	return []string{"HTTPS_PROXY=" + l.server.URL, "NO_PROXY=", "no_proxy="}
}

// Addr returns the proxy's address, for a browser.
func (l *Line) Addr() string { return l.server.Listener.Addr().String() }

// Close takes no more connections. Each one ends with its caller.
func (l *Line) Close() { l.server.Close() }

func (l *Line) tunnel(w http.ResponseWriter, r *http.Request) {
	if !l.allowed(r.Host) {
		w.WriteHeader(http.StatusForbidden)
		return
	}
	_ = wait.Sleep(r.Context(), l.shape.RoundTrip) // TCP's handshake
	node, err := new(net.Dialer).DialContext(r.Context(), "tcp", r.Host)
	if err != nil {
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	defer node.Close()
	caller, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer caller.Close()
	if r.Method == http.MethodConnect {
		_, _ = io.WriteString(caller, "HTTP/1.1 200 OK\r\n\r\n")
	} else { // a browser asks for a page, and later requests follow on the same connection
		time.Sleep(l.shape.RoundTrip / 2)
		_ = r.WriteProxy(node) // a failure ends the first read
	}
	ctx, hangUp := context.WithCancel(context.WithoutCancel(r.Context()))
	defer hangUp()
	var answered atomic.Bool
	go func() {
		defer hangUp()
		l.carry(ctx, node, caller, l.up, func() {
			if answered.Swap(false) {
				l.Turns.Add(1)
			}
		})
	}()
	go func() {
		defer hangUp()
		l.carry(ctx, caller, node, l.down, func() { answered.Store(true) })
	}()
	<-ctx.Done()
}

type packet struct {
	data []byte
	due  time.Time
}

// carry returns once all that from has sent is delivered, or either end has failed.
func (l *Line) carry(ctx context.Context, to, from net.Conn, pace *rate.Limiter, sent func()) {
	if l.shape.Rate > 0 {
		_ = from.(*net.TCPConn).SetReadBuffer(queuePackets * l.shape.packetBytes())
	}
	flying := make(chan packet, 256)
	go func() {
		defer close(flying)
		for {
			data := make([]byte, l.shape.packetBytes())
			n, err := from.Read(data)
			if err != nil || pace.WaitN(ctx, n) != nil {
				return
			}
			sent()
			l.Bytes.Add(int64(n))
			select {
			case flying <- packet{data[:n], time.Now().Add(l.shape.RoundTrip / 2)}:
			case <-ctx.Done():
				return
			}
		}
	}()
	for p := range flying {
		if wait.Sleep(ctx, time.Until(p.due)) != nil {
			return
		}
		if _, err := to.Write(p.data); err != nil {
			return
		}
	}
}
