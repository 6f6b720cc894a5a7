package transport

import (
	"context"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"baton/internal/core/fault"
)

// sparingConns let a call pass one that is slow.
const sparingConns = 2

// Sparing returns a client like c for the many short calls between relays, which must cost
// no more when lines are full. Calls to one peer take turns on a few connections, and one
// that is given up leaves its connection open. Otherwise each late answer would bring
// a handshake, which makes more answers late. It is not for calls that a peer holds.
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

// within returns when exchange does, or when ctx ends. A sparing client's exchange that has a connection
// by then goes on for as long as a new one might take, since HTTP/1.1 cancels only by closing.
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
