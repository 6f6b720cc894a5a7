package front

import (
	"os"
	"path/filepath"
	"sync"

	"baton/internal/cli/dev"
	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/home"
	"baton/internal/home/memo"
	"baton/internal/role/authority"
	"baton/internal/storage/nodedir"
)

// Callers can call as any user or node of a cluster. It is safe for concurrent use.
type Callers struct {
	dir   string
	begun sync.Map // the pieces that each has wanted or put, at any node

	mu       sync.Mutex
	clients  map[identity.ID]*transport.Client
	stranger *transport.Client
}

// NewCallers returns the callers of the cluster in dir, also those that join later.
func NewCallers(dir string) *Callers {
	return &Callers{dir: dir, clients: map[identity.ID]*transport.Client{}, stranger: NewClient(identity.NewKey())}
}

// HomesDir returns where a home must be for the fronts of the cluster in dir to pass its calls on.
func HomesDir(dir string) string { return filepath.Join(dir, "users") }

// as returns a client that proves id, or a stranger's if the cluster lacks that key.
func (c *Callers) as(id identity.ID) *transport.Client {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.clients[id] == nil {
		key := c.find(id)
		if key == nil {
			return c.stranger
		}
		c.clients[id] = NewClient(key)
	}
	return c.clients[id]
}

func (c *Callers) find(id identity.ID) *identity.Key {
	cluster, err := dev.Load(c.dir)
	if err != nil {
		return nil
	}
	for _, node := range cluster.Nodes {
		if node.ID == id {
			if n, err := nodedir.Inspect(node.Dir); err == nil {
				return n.Key
			}
		}
	}
	homes, _ := filepath.Glob(filepath.Join(HomesDir(c.dir), "*")) // the cluster does not list those that a link has made
	for _, dir := range homes {
		if key := keyIn(dir, id); key != nil {
			return key
		}
	}
	successors, _ := filepath.Glob(filepath.Join(c.dir, "record-*")) // which the cluster does not list yet
	for _, dir := range successors {
		if n, err := nodedir.Inspect(dir); err == nil && n.Key.ID() == id {
			return n.Key
		}
	}
	if operator, err := authority.Open(c.dir); err == nil && operator.Key.ID() == id {
		return operator.Key
	}
	return nil
}

// keyIn returns the key of the home in dir, or that of a link which it owns, if that is id.
// A link's owner calls relays with the link's key.
func keyIn(dir string, id identity.ID) *identity.Key {
	h, err := home.Open(dir)
	if err != nil {
		return nil
	} else if h.ID() == id {
		return h.Key
	}
	entries, _ := os.ReadDir(h.WorkPath(memo.Kind, "")) // a home that has received nothing has none
	for _, entry := range entries {
		named, err := delivery.ParseID(entry.Name())
		if err != nil {
			continue
		}
		if kept, err := memo.Open(h, named); err == nil && kept.Link(id) != nil {
			return kept.Link(id)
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

// NewClient returns what a role that runs inside a test needs to call as key.
func NewClient(key *identity.Key) *transport.Client {
	return transport.NewClient(key, &transport.Line{})
}
