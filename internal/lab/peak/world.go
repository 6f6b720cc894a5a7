package peak

import (
	"context"
	"slices"

	"baton/internal/lab/rig/hosted"
)

const (
	recordNodes      = 5
	recordLink  Link = 1000
	// With timers this much faster, the repair of a relay that leaves competes
	// with the users in the same run.
	timeScale = 10
)

// A world is a network whose hosts meet at a hub.
type world struct {
	hosted.Network
	hub    *hub
	relays []*node
}

// A node is a relay.
type node struct {
	*hosted.Node
	left bool // guarded by the run's lock
}

// start returns when every relay is on the roster. The nodes run until ctx ends.
func (w *world) start(ctx context.Context, relays []Link) (err error) {
	if w.hub, err = newHub(ctx); err != nil {
		return err
	}
	var hosts []*hosted.Host
	for _, link := range append(slices.Repeat([]Link{recordLink}, recordNodes), relays...) {
		h, err := w.hub.add(ctx, link, mostMTU)
		if err != nil {
			return err
		}
		hosts = append(hosts, h)
	}
	err = w.Start(ctx, hosts[:recordNodes], hosts[recordNodes:])
	for _, n := range w.Relays {
		w.relays = append(w.relays, &node{Node: n})
	}
	return err
}

func (w *world) join(ctx context.Context, link Link) (*hosted.Person, error) {
	h, err := w.hub.add(ctx, link, link.mtu())
	if err != nil {
		return nil, err
	}
	return w.Join(ctx, h)
}
