//go:build !js

package door

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync"

	"github.com/coder/websocket"
)

// A Listener gives out the doors that browsers open.
type Listener struct {
	opened chan *Conn
	closed chan struct{}
	close  func()
}

// NewListener returns one with no hall yet.
func NewListener() *Listener {
	l := &Listener{opened: make(chan *Conn), closed: make(chan struct{})}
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
	_, run := newHall(ctx, socket, from, firstCredit, func(c *Conn) {
		go func() {
			select {
			case l.opened <- c:
			case <-c.gone:
			}
		}()
	})
	run()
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
