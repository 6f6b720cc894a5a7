package chain_test

import (
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/remote/chain"
)

// A tellingListener tells when a connection of its own is closed.
type tellingListener struct {
	net.Listener
	closed chan struct{}
}

type tellingConn struct {
	net.Conn
	closed chan struct{}
}

func (l tellingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return tellingConn{conn, l.closed}, err
}

func (c tellingConn) Close() error {
	select {
	case c.closed <- struct{}{}:
	default:
	}
	return c.Conn.Close()
}

func TestASeekLeavesNoConnectionOpen(t *testing.T) {
	listener, err := transport.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	known, mux, key, closed := new(network.Network), http.NewServeMux(), identity.NewKey(), make(chan struct{}, 1)
	known.Hold(chain.Holder{Relays: func() []network.Peer { return []network.Peer{{ID: key.ID(), Addr: listener.Addr().String()}} }})
	chain.Serve(mux, known)
	server := transport.Server{Key: key, Line: new(transport.Line), Handler: mux, MaxConns: 10, Log: slog.New(slog.DiscardHandler)}
	go server.Serve(t.Context(), tellingListener{listener, closed}) //nolint:errcheck // it ends with the test
	chain.Seek(t.Context(), transport.NewClient(identity.NewKey(), new(transport.Line)), known)
	select {
	case <-closed:
	case <-time.After(time.Minute):
		t.Error("the connection to the relay is still open")
	}
}
