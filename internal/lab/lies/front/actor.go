package front

import (
	"context"
	"sync"

	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/home"
	"baton/internal/remote/follow"
	"baton/internal/remote/quorum"
	"baton/internal/storage/nodedir"
)

// An Actor says whatever one member's key allows, whatever the protocol's rules.
type Actor struct {
	Key     *identity.Key
	Network *network.Network
	Member  network.Membership
	Records *quorum.Client

	client *transport.Client
	talks  sync.Map // by network.Peer, of *talk
}

// AsUser returns the actor of the user whose home is dir.
func AsUser(dir string) (*Actor, error) {
	h, err := home.Open(dir)
	if err != nil {
		return nil, err
	}
	return NewActor(h.Key, h.Network, h.Member)
}

// AsRelay returns the actor of the relay in dir, which may be running.
func AsRelay(dir string) (*Actor, error) {
	node, err := nodedir.Inspect(dir)
	if err != nil {
		return nil, err
	}
	return NewActor(node.Key, node.Network, node.Relay.Member)
}

// AsRecordNode returns the actor of the record node in dir, which may be running.
func AsRecordNode(dir string) (*Actor, error) {
	node, err := nodedir.Inspect(dir)
	if err != nil {
		return nil, err
	}
	return NewActor(node.Key, node.Network, network.Membership{})
}

// NewActor returns the actor of key, which member admits to net.
func NewActor(key *identity.Key, net *network.Network, member network.Membership) (*Actor, error) {
	if net == nil || !net.Private {
		return nil, fault.Usage.Errorf("lies are for private test networks only")
	}
	client := NewClient(key)
	return &Actor{Key: key, Network: net, Member: member, Records: quorum.New(net, key, client), client: client}, nil
}

// Close drops the actor's connections, once they are idle.
func (a *Actor) Close() {
	a.client.Close()
	for _, found := range a.talks.Range {
		t := found.(*talk)
		t.mu.Lock()
		t.hangUp()
		t.mu.Unlock()
	}
}

// Sign signs body with the actor's key.
func (a *Actor) Sign(body signed.Body) signed.Message { return signed.Sign(a.Key, a.Network.ID, body) }

// Roster returns the relays that are up.
func (a *Actor) Roster(ctx context.Context) (*roster.Roster, error) {
	return follow.Fetch(ctx, a.Network, a.client, "")
}

// Ask makes one call as a.
func Ask[Request, Reply any](ctx context.Context, a *Actor, peer network.Peer, call wire.Call[Request, Reply], request Request) (Reply, error) {
	return transport.Do(ctx, a.client, peer, call, request)
}
