package door

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/singleflight"
)

const (
	// callerWindow lets one door carry 160 Mbit/s at a round trip of 100 ms. Only what was asked for arrives.
	callerWindow = 2 << 20
	openTimeout  = 10 * time.Second
)

// A Network dials doors. It is the transport.Network of a browser. The zero value is ready to use.
type Network struct {
	// Options, if not nil, are for opening each WebSocket.
	Options *websocket.DialOptions

	opening singleflight.Group
	mu      sync.Mutex
	halls   map[string][]*hall
}

// OnlyDoors marks n as a network that reaches nothing but gateways.
func (*Network) OnlyDoors() {}

// Listen fails.
func (*Network) Listen(context.Context, string) (net.Listener, error) {
	return nil, errors.ErrUnsupported
}

// Dial opens a door to the gateway at a ws: or wss: address. ctx bounds only the dial.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	for opened := false; ; opened = true {
		if c, halls := n.openDoor(address); c != nil {
			return c, nil
		} else if opened && halls == 0 {
			return nil, fmt.Errorf("%s has closed its WebSocket at once", address)
		}
		select {
		case result := <-n.opening.DoChan(address, func() (any, error) { return nil, n.openHall(context.WithoutCancel(ctx), address) }):
			if result.Err != nil {
				return nil, result.Err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// openDoor returns nil if all of the halls to address are full.
func (n *Network) openDoor(address string) (_ *Conn, halls int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, h := range n.halls[address] {
		c, err := h.open()
		if c != nil {
			return c, 0
		} else if err == nil {
			halls++
		}
	}
	return nil, halls
}

// open returns nil if h is full.
func (h *hall) open() (*Conn, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.failure != nil || len(h.doors) >= maxDoors {
		return nil, h.failure
	}
	c := h.add(h.highest + 1)
	c.grant() // which also tells the gateway of the doors in their order
	return c, nil
}

func (n *Network) openHall(ctx context.Context, address string) error {
	var options websocket.DialOptions
	if n.Options != nil {
		options = *n.Options
	}
	options.Subprotocols = []string{protocol}
	opening, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	socket, _, err := websocket.Dial(opening, address, &options) //nolint:bodyclose // the library closes it
	if err != nil {
		return err
	}
	h, run := newHall(ctx, socket, new(net.TCPAddr), callerWindow, nil)
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.halls == nil {
		n.halls = map[string][]*hall{}
	}
	n.halls[address] = append(n.halls[address], h)
	go func() {
		run()
		n.mu.Lock()
		defer n.mu.Unlock()
		n.halls[address] = slices.DeleteFunc(n.halls[address], func(other *hall) bool { return other == h })
	}()
	return nil
}

// Close ends all doors.
func (n *Network) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, halls := range n.halls {
		for _, h := range halls {
			h.end(net.ErrClosed)
		}
	}
}
