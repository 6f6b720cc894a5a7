// Package dev runs a whole network on one machine, with each node as its own
// process. It is set up by the same code as a real one.
package dev

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/storage/nodedir"
	"baton/internal/system/disk"
)

const (
	clusterFile = "cluster.json"
	// LogFile is the name of a node's log in its folder.
	LogFile = "node.log"
)

// A Cluster is the content of cluster.json.
type Cluster struct {
	Network string          `json:"network"` // the path of the public file
	Nodes   []Node          `json:"nodes"`
	Users   map[string]User `json:"users"`
	// Page is the address of the page on which browsers receive. PageServer serves it, and is their gateway.
	Page       string `json:"page,omitempty"`
	PageServer *Node  `json:"page_server,omitempty"`
}

// A Node is a relay, a record node or a gateway.
type Node struct {
	Name    string       `json:"name"`
	Role    nodedir.Role `json:"role"`
	ID      identity.ID  `json:"id"`
	PID     int          `json:"pid"`
	Dir     string       `json:"dir"`
	Addr    string       `json:"addr"`
	Command []string     `json:"command"` // starts it again, in the foreground
	// OutboundOnly says that only its operator calls it at Addr.
	OutboundOnly bool `json:"outbound_only,omitempty"`
}

// A User has joined, and has every other user as a contact.
type User struct {
	ID   identity.ID `json:"id"`
	Home string      `json:"home"`
}

// Peer returns what is needed to call n.
func (n Node) Peer() network.Peer { return network.Peer{ID: n.ID, Addr: n.Addr} }

// Load reads the description of the cluster in dir.
func Load(dir string) (*Cluster, error) {
	var c Cluster
	data, err := disk.ReadFile(filepath.Join(dir, clusterFile))
	if err == nil {
		err = json.Unmarshal(data, &c)
	}
	if err != nil {
		return nil, fault.WithHint(fault.Local.Errorf("read the cluster in %s: %w", dir, err), "`baton dev up` makes one")
	}
	return &c, nil
}

// WithRole returns the nodes that have role, dead ones too.
func (c *Cluster) WithRole(role nodedir.Role) []Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n Node) bool { return n.Role != role })
}

func (c *Cluster) save(dir string) error {
	data, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return fault.Local.Wrap(disk.WriteFile(filepath.Join(dir, clusterFile), append(data, '\n'), 0o644))
}

func lockExisting(dir, verb string) (unlock func(), err error) {
	if _, err := Load(dir); err != nil {
		return nil, err
	}
	return lock(dir, verb)
}

func lock(dir, verb string) (unlock func(), err error) {
	if unlock, err = disk.Lock(filepath.Join(dir, ".lock"), "`baton dev "+verb+"`"); err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	return unlock, nil
}
