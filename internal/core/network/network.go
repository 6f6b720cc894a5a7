// Package network describes one baton network: its record nodes, its quorums,
// its timers, and the invites that admit members.
package network

import (
	"slices"

	"baton/internal/core/identity"
)

// A Peer is a node and the address at which it must prove its key; see [Addrs].
type Peer struct {
	_    struct{}    `cbor:",toarray"`
	ID   identity.ID `json:"id"`
	Addr string      `json:"addr"`
}

// A Network is the content of a network's public file. It does not change
// while a program runs.
type Network struct {
	ID        identity.ID `json:"id"` // of the key that signs invites
	Name      string      `json:"name"`
	Records   []Peer      `json:"records"`
	Faulty    int         `json:"faulty"`              // f: record nodes that may lie
	Private   bool        `json:"private"`             // private and loopback addresses are allowed
	IPv6Only  bool        `json:"ipv6_only,omitempty"` // the operator says that every member has IPv6
	TimeScale int         `json:"time_scale"`
	Timers    Timers      `json:"timers"` // already divided by TimeScale
}

// Quorum returns how many record nodes make a write, a read or a vote count.
// Any two quorums share an honest node.
func (n *Network) Quorum() int { return (len(n.Records) + n.Faulty + 2) / 2 }

// CatchUp returns how many other nodes a starting record node merges from.
func (n *Network) CatchUp() int {
	return min(len(n.Records)-n.Quorum()+n.Faulty+1, len(n.Records)-1)
}

// IsRecordNode reports whether id is one of the network's record nodes.
func (n *Network) IsRecordNode(id identity.ID) bool {
	return slices.ContainsFunc(n.Records, func(p Peer) bool { return p.ID == id })
}
