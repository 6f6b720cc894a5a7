// Package front stands before a node of a dev cluster, inside TLS. It answers
// with the node's key, and passes requests on as their callers, whose keys are
// in the cluster's folder. So the node itself needs no hook.
package front

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"sync"

	"baton/internal/cli/dev"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/mech/home"
	"baton/internal/mech/nodedir"
	"baton/internal/mech/transport"
)

// Callers can call as any user or node of a cluster. It is safe for concurrent use.
type Callers struct {
	dir string

	mu       sync.Mutex
	clients  map[identity.ID]*transport.Client
	stranger *transport.Client
}

// NewCallers returns the callers of the cluster in dir, also those that join later.
func NewCallers(dir string) *Callers {
	return &Callers{dir: dir, clients: map[identity.ID]*transport.Client{}, stranger: transport.NewClient(identity.NewKey(), &transport.Link{})}
}

// As returns a client that proves id, or a stranger's if the cluster lacks that key.
func (c *Callers) As(id identity.ID) *transport.Client {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.clients[id] == nil {
		key := c.find(id)
		if key == nil {
			return c.stranger
		}
		c.clients[id] = transport.NewClient(key, &transport.Link{})
	}
	return c.clients[id]
}

func (c *Callers) find(id identity.ID) *identity.Key {
	cluster, err := dev.Load(c.dir)
	if err != nil {
		return nil
	}
	for _, user := range cluster.Users {
		if user.ID == id {
			if h, err := home.Open(user.Home); err == nil {
				return h.Key
			}
		}
	}
	for _, node := range cluster.Nodes {
		if node.ID == id {
			if n, err := nodedir.Inspect(node.Dir); err == nil {
				return n.Key
			}
		}
	}
	return nil
}

// Close drops the idle connections.
func (c *Callers) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stranger.Close()
	for _, client := range c.clients {
		client.Close()
	}
}

// Send repeats r to node as r's caller. r can be read again afterwards. The
// errors are those of [transport.Client.Send].
func (c *Callers) Send(node network.Peer, r *http.Request) (*http.Response, error) {
	body, err := Body(r)
	if err != nil {
		return nil, err
	}
	onward, err := transport.NewRequest(r.Context(), r.Method, node, r.URL.RequestURI(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	maps.Copy(onward.Header, r.Header)
	return c.As(transport.Caller(r)).Send(onward)
}

// Pass has node answer r, through w.
func (c *Callers) Pass(node network.Peer, w http.ResponseWriter, r *http.Request) {
	reply, err := c.Send(node, r)
	if err != nil {
		transport.Refuse(w, err)
		return
	}
	defer reply.Body.Close()
	maps.Copy(w.Header(), reply.Header)
	_, _ = io.Copy(w, reply.Body) // the caller sees that it is cut short
}

// Body returns r's body, and leaves it to be read again.
func Body(r *http.Request) ([]byte, error) {
	body, err := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	return body, err
}

// A Rewriter changes a reply's body on its way.
type Rewriter struct {
	http.ResponseWriter
	Rewrite func(p []byte) (int, error)
}

func (r Rewriter) Write(p []byte) (int, error) { return r.Rewrite(p) }

// Serve answers on listener as key, until ctx ends.
func Serve(ctx context.Context, listener net.Listener, key *identity.Key, handler http.Handler) error {
	server := transport.Server{Key: key, Link: &transport.Link{}, Handler: handler, MaxConns: 4096, Log: slog.Default()}
	return server.Serve(ctx, listener)
}

// SpareAddr returns a loopback address that is free at this moment.
func SpareAddr(ctx context.Context) (string, error) {
	listener, err := transport.Listen(ctx, "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
}
