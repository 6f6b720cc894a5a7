package follow

import (
	"sync/atomic"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/system/wait"
)

// A connection is the follower's state for one record node. [Follower.mu] guards the fields that change.
type connection struct {
	*nodeView
	net *network.Network
	// clients are its own, so that a failure can drop this node's connections alone. Polls that the node holds take
	// the two in turns. So the other has a connection that is open and idle, at no cost.
	clients    [2]*transport.Client
	turn       atomic.Uint32 // picks the spare client
	due        wait.Signal   // raised when a check-in is due
	checkInErr error
	reach      roster.Reach // the addresses at which the node listed the relay at its last check-in
	watchErr   error
	editions   []*edition // the oldest first
}

// spare returns the client on which no poll is held.
func (l *connection) spare() *transport.Client { return l.clients[l.turn.Load()%2] }

// takeSpare returns the spare client, and makes the other the spare.
func (l *connection) takeSpare() *transport.Client { return l.clients[(l.turn.Add(1)-1)%2] }

// hangUp drops the idle connections.
func (l *connection) hangUp() {
	for _, client := range l.clients {
		client.Close()
	}
}

// end ends all calls, for good.
func (l *connection) end() {
	for _, client := range l.clients {
		client.Shut()
		client.Close()
	}
}

// connectionTo returns nil unless the follower is following that record node just now.
func (f *Follower) connectionTo(node identity.ID) *connection {
	if following := f.following.Load(); following != nil {
		for _, l := range *following {
			if l.peer.ID == node {
				return l
			}
		}
	}
	return nil
}

// ClientFor returns a client that has a connection to a record node, or nil. It is for [transport.Client.Preferring].
func (f *Follower) ClientFor(node identity.ID) *transport.Client {
	if l := f.connectionTo(node); l != nil {
		return l.spare()
	}
	return nil
}
