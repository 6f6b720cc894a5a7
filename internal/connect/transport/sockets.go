package transport

import (
	"context"
	"net"
)

// A Network opens the connections between baton's nodes and users.
type Network interface {
	Listen(ctx context.Context, addr string) (net.Listener, error)
	Dial(ctx context.Context, addr string) (net.Conn, error)
}

// Sockets is the network that this package uses, which is TCP. Only a test program
// replaces it, before its tests start, to run the real roles in fake time.
var Sockets Network = tcpNetwork{}

type tcpNetwork struct{}

func (tcpNetwork) Listen(ctx context.Context, addr string) (net.Listener, error) {
	config := net.ListenConfig{Control: tune}
	config.SetMultipathTCP(false) // its accepted sockets would not inherit what tune sets
	return config.Listen(ctx, "tcp", addr)
}

func (tcpNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return (&net.Dialer{Control: tune}).DialContext(ctx, "tcp", addr)
}
