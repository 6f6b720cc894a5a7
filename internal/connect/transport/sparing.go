package transport

import (
	"context"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"baton/internal/core/fault"
)

// sparingConns is a sparing client's connections to one peer. With two, a call can overtake a slow call.
const sparingConns = 2

// Sparing returns a client like c for the many short calls between relays, whose cost must not rise when lines are
// full. Calls to one peer take turns on a few connections, and a call that is given up leaves its connection open.
// Otherwise each late answer would cause a new handshake, which makes more answers late. Don't use it for calls that
// a peer answers only after a long wait.
func (c *Client) Sparing() *Client {
	sparing := *c
	sparing.pool = c.pool.Clone()
	sparing.pool.MaxConnsPerHost = sparingConns
	sparing.sparing = true
	return &sparing
}

// outwait stops an exchange that takes as long as a new connection might.
func outwait(done <-chan struct{}, stop context.CancelFunc) {
	defer stop()
	select {
	case <-done:
	case <-time.After(dialTimeout):
	}
}

// within runs exchange, and returns when that ends or when ctx does. HTTP/1.1 can cancel a call only by closing its
// connection. So if a sparing client's exchange already has a connection when ctx ends, it goes on in the
// background, for as long as opening a new connection might take.
func within[Reply any](ctx context.Context, c *Client, exchange func(context.Context) (Reply, error)) (none Reply, _ error) {
	if !c.sparing || ctx.Err() != nil {
		return exchange(ctx)
	}
	var connected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }}
	call, stop := context.WithCancel(httptrace.WithClientTrace(context.WithoutCancel(ctx), trace))
	var reply Reply
	done := make(chan error, 1)
	go func() {
		defer stop()
		var err error
		reply, err = exchange(call)
		done <- err
	}()
	select {
	case err := <-done:
		return reply, err
	case <-ctx.Done():
	}
	if connected.Load() {
		go outwait(call.Done(), stop)
	} else {
		stop()
	}
	return none, fault.Later.Wrap(context.Cause(ctx))
}
