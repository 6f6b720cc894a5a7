package transport

import (
	"container/list"
	"net"
	"net/http"
	"sync"
)

// A crowd is a server's connections. When they reach the limit it closes the one
// that has gone longest without a request, so idle and abandoned connections
// never keep a caller out. A client repeats a call that meets a closed one.
type crowd struct {
	limit int

	mu    sync.Mutex
	open  map[net.Conn]*list.Element // nil while a request is served
	quiet list.List                  // of net.Conn, longest first
}

func newCrowd(limit int) *crowd { return &crowd{limit: limit, open: map[net.Conn]*list.Element{}} }

func (c *crowd) note(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	place, known := c.open[conn]
	if !known && state != http.StateNew {
		return // it was closed here
	}
	if place != nil {
		c.quiet.Remove(place)
	}
	switch state {
	case http.StateActive:
		c.open[conn] = nil
	case http.StateIdle:
		c.open[conn] = c.quiet.PushBack(conn)
		c.makeRoom()
	case http.StateNew:
		c.open[conn] = nil
		c.makeRoom()
		c.open[conn] = c.quiet.PushBack(conn)
	default:
		delete(c.open, conn)
	}
}

func (c *crowd) makeRoom() {
	if len(c.open) >= c.limit && c.quiet.Len() > 0 {
		oldest := c.quiet.Remove(c.quiet.Front()).(net.Conn)
		delete(c.open, oldest)
		_ = oldest.Close()
	}
}
