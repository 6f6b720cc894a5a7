//go:build !js

package door

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync"

	"github.com/coder/websocket"

	"baton/internal/system/wait"
)

// A Listener gives out the doors that browsers open.
type Listener struct {
	seat   Seat
	opened chan *Conn
	closed chan struct{}
	close  func()
}

// A Seat gives a door from a browser a place in which to wait for Accept, and returns what gives the place back, or
// nil if there is none. It calls evict, which never blocks, to take the place away.
type Seat func(from net.Addr, evict func()) (leave func())

// NewListener returns one with no hall yet.
func NewListener(seat Seat) *Listener {
	l := &Listener{seat: seat, opened: make(chan *Conn), closed: make(chan struct{})}
	l.close = sync.OnceFunc(func() { close(l.closed) })
	return l
}

// IsAskedFor reports whether r asks for a hall.
func IsAskedFor(r *http.Request) bool {
	for offered := range strings.SplitSeq(r.Header.Get("Sec-WebSocket-Protocol"), ",") {
		if strings.TrimSpace(offered) == protocol {
			return true
		}
	}
	return false
}

// Serve answers a request for a hall from a browser at from, and returns when ctx or the hall ends.
func (l *Listener) Serve(ctx context.Context, w http.ResponseWriter, r *http.Request, from net.Addr) {
	// A page of any origin may call: a caller is known by its key, and never by a cookie.
	socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{protocol}, InsecureSkipVerify: true})
	if err != nil { // Accept has said why
		return
	}
	_, run := newHall(ctx, socket, from, firstCredit, l.await)
	run()
}

// await lets c wait for Accept, and reports whether it has a seat. Until then c holds what its browser sends, and
// counts toward no limit of the server.
func (l *Listener) await(c *Conn) bool {
	evicted := wait.NewSignal()
	leave := l.seat(c.RemoteAddr(), evicted.Raise)
	if leave == nil {
		return false
	}
	go func() {
		defer leave()
		select {
		case l.opened <- c:
		case <-c.gone:
		case <-evicted:
			_ = c.Close()
		}
	}()
	return true
}

// Accept implements [net.Listener].
func (l *Listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.opened:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close ends Accept, and no hall.
func (l *Listener) Close() error { l.close(); return nil }

// Addr returns no address, since halls come from elsewhere.
func (*Listener) Addr() net.Addr { return new(net.TCPAddr) }
