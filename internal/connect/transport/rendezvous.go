package transport

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/share"
	"baton/internal/core/wire"
)

// A Rendezvous handles the connections that an outbound-only relay opens at its callers' request. A relay uses it in
// three roles: as that outbound-only relay, as its middle relay, or as a caller that is called back. The side that
// wanted the connection is the TLS client, no matter who dialled. A Rendezvous serves one [Client] and one [Server],
// and is safe for concurrent use.
type Rendezvous struct {
	// RequestCallback passes a callback request to a relay that is attached here, and reports whether there is one.
	RequestCallback func(target identity.ID, callback wire.CallbackRequest, from netip.Prefix) bool

	self      identity.ID
	client    *Client
	reachable atomic.Bool
	answered  chan answer
	splices   *splices

	mu      sync.Mutex
	waiting map[token]chan *socket
}

// An answer is a connection that this relay has opened for a caller.
type answer struct {
	net.Conn
	dialled identity.ID // the relay at its other end; zero for a punched hole
}

// NewRendezvous returns a relay's Rendezvous, and makes client ask to be called back where that is possible. The
// connections that the relay passes on move at most spliceRate bytes a second. Call it before any request.
func NewRendezvous(self identity.ID, client *Client, spliceRate int64) *Rendezvous {
	client.rendezvous = &Rendezvous{
		self: self, client: client, answered: make(chan answer),
		splices: newSplices(spliceRate), waiting: map[token]chan *socket{},
	}
	return client.rendezvous
}

// SetSpliceRate changes the rate that [NewRendezvous] was given.
func (b *Rendezvous) SetSpliceRate(rate int64) { b.splices.throttle.setLimit(rate) }

// SetReachable says whether the roster lists this relay where others can call it back.
func (b *Rendezvous) SetReachable(reachable bool) { b.reachable.Store(reachable) }

// SplicedBytes returns what this relay has passed on as a middle relay.
func (b *Rendezvous) SplicedBytes() int64 { return b.splices.bytes.Load() }

// Answer opens a connection to the caller at addr, and has the server serve it.
func (b *Rendezvous) Answer(ctx context.Context, addr string, callback wire.CallbackRequest) error {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := b.client.tcp(ctx, addr)
	if err != nil {
		return err
	}
	if err = (note{Token: callback.Token}).write(newSocket(conn, b.client.line), answerNote); err == nil {
		return b.serve(ctx, answer{conn, callback.Caller})
	}
	return errors.Join(err, conn.Close())
}

// serve hands the server a connection that this relay has opened, or else closes it.
func (b *Rendezvous) serve(ctx context.Context, conn answer) error {
	select {
	case b.answered <- conn:
		return nil
	case <-ctx.Done():
		return errors.Join(ctx.Err(), conn.Close())
	}
}

// await calls send with a new callback request, and returns the connection that answers the request.
func (b *Rendezvous) await(ctx context.Context, send func(wire.CallbackRequest) error) (answer *socket, err error) {
	callback, answers := wire.CallbackRequest{Caller: b.self}, make(chan *socket, 1)
	rand.Read(callback.Token[:])
	b.mu.Lock()
	b.waiting[callback.Token] = answers
	b.mu.Unlock()
	if err = send(callback); err == nil {
		select {
		case answer = <-answers:
			return answer, nil
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if b.claim(callback.Token) == nil { // it has just come
		_ = (<-answers).Close()
	}
	return nil, err
}

// claim ends the wait for a token, and returns the waiter's channel, or nil. A caller that gets the channel must
// send a connection on it.
func (b *Rendezvous) claim(t token) chan<- *socket {
	b.mu.Lock()
	defer b.mu.Unlock()
	defer delete(b.waiting, t)
	return b.waiting[t]
}

var errNotAttached = errors.New("the relay is not attached there")

// callBack asks the middle relay at addr to have target open a connection.
func (b *Rendezvous) callBack(ctx context.Context, addr string, target identity.ID) (*socket, error) {
	return b.await(ctx, func(callback wire.CallbackRequest) error {
		middle, err := b.client.leaveNote(ctx, addr, callbackNote, note{Target: target, Caller: callback.Caller, Token: callback.Token})
		if err != nil {
			return err
		}
		defer middle.Close()
		defer context.AfterFunc(ctx, func() { _ = middle.Close() })()
		if _, err = middle.Read(make([]byte, 1)); errors.Is(err, io.EOF) {
			err = errNotAttached
		}
		return err
	})
}

func (c *Client) leaveNote(ctx context.Context, addr string, kind noteKind, n note) (*socket, error) {
	raw, err := c.tcp(ctx, addr)
	if err != nil {
		return nil, err
	}
	s := newSocket(raw, c.line)
	if err := n.write(s, kind); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// waysThrough returns the ways to reach a peer through its middle relays. A callback comes first, since it costs the
// middle relays nothing. Each dial starts with a different middle relay, so that flows spread over their lines, and
// a lying one can't take every connection.
func (c *Client) waysThrough(middles []string, target identity.ID, open func(context.Context, *socket) (net.Conn, error)) (ways []way) {
	add := func(plain func(context.Context, string) (*socket, error)) {
		for _, addr := range middles {
			ways = append(ways, way{headStart: middleHeadStart, open: func(ctx context.Context, _ func()) (conn net.Conn, err error) {
				s, err := plain(ctx, addr)
				if err == nil {
					conn, err = open(ctx, s)
				}
				if err != nil {
					return nil, fmt.Errorf("%s: %w", wire.Shown(network.Via(addr)), err)
				}
				return conn, nil
			}})
		}
	}
	if c.rendezvous != nil && c.rendezvous.reachable.Load() {
		add(func(ctx context.Context, addr string) (*socket, error) {
			return c.rendezvous.callBack(ctx, addr, target)
		})
	}
	add(func(ctx context.Context, addr string) (*socket, error) {
		return c.leaveNote(ctx, addr, spliceNote, note{Target: target})
	})
	return ways
}

// serveNote serves a connection that began with a note, and reports whether a dial has taken it over.
func (d *frontListener) serveNote(ctx context.Context, kind noteKind, conn *secureConn) (taken bool) {
	b, from := d.server.Rendezvous, prefixOf(conn.RemoteAddr())
	n, err := readNote[note](conn.socket)
	if err != nil {
		return false
	}
	switch kind {
	case answerNote:
		if answers := b.claim(n.Token); answers != nil {
			d.disown(conn)
			answers <- conn.socket
			return true
		}
	case callbackNote:
		if b.RequestCallback(n.Target, wire.CallbackRequest{Caller: n.Caller, Token: n.Token}, from) {
			_, _ = conn.socket.Write([]byte{1})
		}
	case mirrorNote:
		tellAndLinger(conn.socket, conn.RemoteAddr())
	case punchNote:
		b.introduce(ctx, conn.socket, n)
	case spliceNote:
		waiting, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		attached, err := b.await(waiting, func(callback wire.CallbackRequest) error {
			if !b.RequestCallback(n.Target, callback, from) {
				return errNotAttached
			}
			return nil
		})
		if err == nil {
			_ = conn.SetDeadline(time.Time{})
			d.accepted.splice(conn)
			go attached.closeOn(conn.socket.closed) // a write to a frozen relay would outlast the caller, and the server
			b.splices.join(conn.socket, attached, func(bool) { d.accepted.touch(conn) }, payer{account: share.Address(from)})
		}
	}
	return false
}
