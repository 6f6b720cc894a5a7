package dev

import (
	"context"
	"fmt"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/role/authority"
	"baton/internal/storage/nodedir"
)

const (
	// initsAtOnce is how many nodes' folders are made in parallel, so that their syncs overlap.
	initsAtOnce = 32
	// A relay declares this uplink, or a faster one if that is needed for all of its capacity to be usable.
	leastUplink       = 1_000_000_000 / 8
	capacityPerUplink = 10_000
)

var regions = []string{"americas", "europe", "asia"}

func volunteerOf(index int) string { return fmt.Sprint("volunteer-", index) }

func newNode(options Options, role nodedir.Role, index int, key *identity.Key, addr string) Node {
	name := fmt.Sprintf("%s-%d", role, index)
	dir := filepath.Join(options.Dir, name)
	return Node{
		Name: name, Role: role, ID: key.ID(), Dir: dir, Addr: addr,
		Command: []string{options.Binary, string(role), "run", "--dir", dir},
	}
}

// create makes the folders of a new cluster. It starts nothing.
func create(ctx context.Context, options Options, ports *portPool) (*Cluster, error) {
	c := &Cluster{Network: filepath.Join(options.Dir, authority.NetworkFile), Users: map[string]User{}}
	described := &network.Network{
		Name: "dev", Faulty: network.DefaultFaulty(options.Records), Private: true,
		TimeScale: options.TimeScale, Timers: network.DefaultTimers(options.TimeScale), Format: delivery.Format(options.Format),
	}
	var keys []*identity.Key
	for i := range options.Records {
		keys = append(keys, identity.NewKey())
		c.Nodes = append(c.Nodes, newNode(options, nodedir.Record, i, keys[i], ports.take()))
		described.Records = append(described.Records, c.Nodes[i].Peer())
	}
	operator, err := authority.Init(options.Dir, described)
	if err != nil {
		return nil, err
	}
	gateways, err := createGateways(ctx, options, operator, ports)
	if err != nil {
		return nil, err
	}
	if options.Page {
		if err := c.createPage(options, operator, ports); err != nil {
			return nil, err
		}
	}
	var group errgroup.Group
	for i, node := range c.Nodes {
		group.Go(func() error {
			return nodedir.Init(&nodedir.Node{Role: nodedir.Record, Dir: node.Dir, Key: keys[i], Network: operator.Network, Listen: node.Addr})
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	err = c.createRelays(options, operator, ports)
	c.Nodes = append(c.Nodes, gateways...)
	return c, err
}

// createRelays makes the folders of options.Relays more relays.
func (c *Cluster) createRelays(options Options, operator *authority.Authority, ports *portPool) error {
	var group errgroup.Group
	group.SetLimit(initsAtOnce)
	first := len(c.WithRole(nodedir.Relay))
	for i := first; i < first+options.Relays; i++ {
		key := identity.NewKey()
		node := newNode(options, nodedir.Relay, i, key, ports.take())
		node.OutboundOnly = i >= first+options.Relays-options.OutboundOnly
		c.Nodes = append(c.Nodes, node)
		group.Go(func() error {
			volunteer := volunteerOf(i)
			token, _, err := operator.Invite(network.Invite{Role: network.Relay, Volunteer: volunteer, Region: regions[i%len(regions)]}, volunteer)
			if err != nil {
				return err
			}
			return nodedir.Init(&nodedir.Node{
				Role: nodedir.Relay, Dir: node.Dir, Key: key, Network: token.Network, Listen: node.Addr,
				Relay: nodedir.RelaySettings{
					Member: token.Claim(key.ID()), Addr: node.Addr, OutboundOnly: node.OutboundOnly,
					Capacity: options.Capacity, Uplink: max(leastUplink, options.Capacity/capacityPerUplink),
				},
			})
		})
	}
	return group.Wait()
}
