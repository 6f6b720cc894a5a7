// Package front is the only way from lies and end-to-end tests to the wire. They
// speak of a piece served, a reservation, a probe's answer or an order, and this
// package knows how those travel.
//
// An [Actor] says what a member's key allows. A [Front] stands before a node of a
// dev cluster, inside TLS. It answers with the node's key, and passes requests on
// as their callers, whose keys are in the cluster's folder. So the node itself
// needs no hook.
package front

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
)

// A Front leaves to its node whatever no hook takes. Hooks are set before
// [Front.Serve], and at most one for each kind of request.
type Front struct {
	// Node is where the real role listens.
	Node network.Peer

	key      *identity.Key
	callers  *Callers
	listener net.Listener
	mux      *http.ServeMux
	hooks    hooks
	middle   func(to io.Writer, from io.Reader)
}

// Listen takes a node's address, and chooses a loopback one for the node itself.
func Listen(ctx context.Context, callers *Callers, key *identity.Key, addr string) (*Front, error) {
	listener, err := transport.Listen(ctx, addr)
	if err != nil {
		return nil, err
	}
	hidden, err := SpareAddr(ctx)
	if err != nil {
		_ = listener.Close() // nobody has called yet
		return nil, err
	}
	return &Front{Node: network.Peer{ID: key.ID(), Addr: hidden}, key: key, callers: callers, listener: listener, mux: http.NewServeMux(), middle: passAll}, nil
}

// SpareAddr returns a free loopback address. A closed connection lingers on it, so for the next
// minute the system gives the port only to a listener that names it.
func SpareAddr(ctx context.Context) (string, error) {
	listener, err := transport.Listen(ctx, "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	defer listener.Close()
	caller, err := new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
	if err != nil {
		return "", err
	}
	defer caller.Close()
	called, err := listener.Accept()
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), called.Close() // the end that closes first lingers
}

// Serve answers until ctx ends.
func (f *Front) Serve(ctx context.Context) error {
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, pattern := f.mux.Handler(r); pattern == "" {
			f.call(w, r).Pass()
			return
		}
		f.mux.ServeHTTP(w, r)
	})
	server := transport.Server{Key: f.key, Line: &transport.Line{}, Handler: handler, MaxConns: 4096, Log: slog.Default()}
	server.Streams = func(stream *transport.Stream) { f.join(ctx, stream) }
	return server.Serve(ctx, f.sort(ctx))
}

// OnAny has handle take every request that no other hook takes.
func (f *Front) OnAny(handle func(*Exchange)) {
	f.hooks.any = handle
	f.on("/", handle)
}

// OnCall has handle take every call that no other hook takes, but for two checks without which
// a relay does not run: the record nodes' of its address, and its own for a copy of itself.
func (f *Front) OnCall(handle func(Call)) {
	f.mux.HandleFunc(http.MethodPost+" /", func(w http.ResponseWriter, r *http.Request) { handle(f.call(w, r)) })
	f.on(http.MethodPost+" "+wire.DialBack.Path, (*Exchange).Pass)
	f.on(http.MethodPost+" "+wire.Twin.Path, (*Exchange).Pass)
}

func (f *Front) on(pattern string, handle func(*Exchange)) {
	f.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) { handle(f.call(w, r).Exchange) })
}

// Handle has serve answer call, in the node's stead.
func Handle[Request, Reply any](f *Front, call wire.Call[Request, Reply], serve func(ctx context.Context, from identity.ID, request Request) (Reply, error)) {
	transport.Handle(f.mux, call, serve)
}

// Truth returns what the node answers to from.
func Truth[Request, Reply any](ctx context.Context, f *Front, call wire.Call[Request, Reply], from identity.ID, request Request) (Reply, error) {
	return transport.Do(ctx, f.callers.as(from), f.Node, call, request)
}

// Refuse answers every request of call with refusal.
func Refuse[Request, Reply any](f *Front, call wire.Call[Request, Reply], refusal *wire.Refusal) {
	f.on(call.Path, func(x *Exchange) { x.Refuse(refusal) })
}
