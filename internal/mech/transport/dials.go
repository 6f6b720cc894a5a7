package transport

import (
	"slices"
	"sync"
	"time"
)

// dials keeps how long a client's first connections took to open.
type dials struct {
	mu    sync.Mutex
	first []time.Duration
}

func (d *dials) note(took time.Duration) {
	const most = 128
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.first) < most {
		d.first = append(d.first, took)
	}
}

// QuietRoundTrip returns the round trip to c's farther peers, from its first
// connections. Those were made before it could fill the link's queue.
func (c *Client) QuietRoundTrip() time.Duration {
	c.dials.mu.Lock()
	defer c.dials.mu.Unlock()
	if len(c.dials.first) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(c.dials.first))[len(c.dials.first)*3/4]
}
