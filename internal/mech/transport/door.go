package transport

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// A door shakes hands with each caller. It gives those that ask for a stream to
// the server's Streams, and is net/http's listener for the others.
type door struct {
	net.Listener
	server   Server
	config   *tls.Config
	crowd    *crowd
	callers  chan caller
	done     <-chan struct{}
	visitors sync.WaitGroup
}

type caller struct {
	conn net.Conn
	err  error
}

// admit accepts until ctx ends, and returns when all its streams have ended.
func (d *door) admit(ctx context.Context) {
	defer d.visitors.Wait()
	places := semaphore.NewWeighted(int64(d.server.MaxConns))
	for ctx.Err() == nil && places.Acquire(ctx, 1) == nil {
		raw, err := d.Listener.Accept()
		if err != nil {
			places.Release(1)
			d.pass(caller{err: err}) // net/http knows which errors to wait out
			continue
		}
		conn := secure(raw, d.server.Link, tls.Server, d.config)
		conn.socket.onClose = func() { places.Release(1) }
		d.crowd.note(conn, http.StateNew)
		d.visitors.Go(func() { d.greet(ctx, conn) })
	}
}

func (d *door) greet(ctx context.Context, conn *secureConn) {
	_ = conn.SetDeadline(time.Now().Add(headerTimeout))
	err := conn.shakeHands(ctx)
	_ = conn.SetDeadline(time.Time{})
	if err == nil && conn.isStream() {
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		d.server.Streams(&Stream{Peer: conn.peer(), RoundTrip: conn.roundTrip, conn: conn, crowd: d.crowd})
	} else if err == nil && d.pass(caller{conn: conn}) {
		return
	}
	_ = conn.Close()
	d.crowd.note(conn, http.StateClosed)
}

func (d *door) pass(c caller) bool {
	select {
	case d.callers <- c:
		return true
	case <-d.done:
		return false
	}
}

func (d *door) Accept() (net.Conn, error) {
	select {
	case c := <-d.callers:
		return c.conn, c.err
	case <-d.done:
		return nil, net.ErrClosed
	}
}
