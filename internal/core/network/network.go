// Package network describes one baton network: its record nodes, its quorums,
// its timers, its chain of epochs, and the invites that admit members.
package network

import (
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/epoch"
	"baton/internal/core/identity"
)

// A Peer is a node and the address at which it must prove its key; see [Addrs].
type Peer struct {
	_    struct{}    `cbor:",toarray"`
	ID   identity.ID `json:"id"`
	Addr string      `json:"addr"`
}

// A Network is a network in one of its epochs. Its fields don't change while a
// program runs: a later epoch is another Network, which [Network.Newest] finds.
// Only Records, Faulty, Epoch and Format differ between them.
type Network struct {
	ID        identity.ID  `json:"id"` // of its first root key
	Name      string       `json:"name"`
	Records   []Peer       `json:"records"`
	Faulty    int          `json:"faulty"`              // f: record nodes that may lie
	Private   bool         `json:"private"`             // private and loopback addresses are allowed
	IPv6Only  bool         `json:"ipv6_only,omitempty"` // the operator says that every member has IPv6
	TimeScale int          `json:"time_scale"`
	Timers    Timers       `json:"timers"` // already divided by TimeScale
	Epoch     epoch.Number `json:"-"`
	// Format is that of new offers, or 0 in a network that began before format 3; see [Network.Offers].
	Format delivery.Format `json:"offer_format,omitempty"`

	place
}

// Size returns the numbers from which the epoch's rules follow.
func (n *Network) Size() epoch.Size { return epoch.Size{Nodes: len(n.Records), Faulty: n.Faulty} }

// Quorum returns how many record nodes make a write, a read or a vote count.
func (n *Network) Quorum() int { return n.Size().Quorum() }

// IsRecordNode reports whether id is one of the epoch's record nodes.
func (n *Network) IsRecordNode(id identity.ID) bool { return Lists(n.Records, id) }

// Lists reports whether one of peers has id.
func Lists(peers []Peer, id identity.ID) bool {
	return slices.ContainsFunc(peers, func(p Peer) bool { return p.ID == id })
}
