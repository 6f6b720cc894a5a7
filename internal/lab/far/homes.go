package far

import (
	"context"
	"time"

	"baton/internal/lab/rig/hosted"
)

// moveHome puts this machine's outbound-only relays behind routers that map no port.
// They are told nothing, and find that out for themselves.
func (p *play) moveHome(ctx context.Context) error {
	return hosted.Each(len(p.relays), func(i int) error {
		if !p.Relays[i].OutboundOnly || p.relays[i].Remote {
			return nil
		}
		return p.relays[i].MakeHome(ctx, "congctl lock "+p.Congestion)
	})
}

// countHomes notes what this machine's relays store, and what those that still answer have spliced.
func (p *play) countHomes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	_ = hosted.Each(len(p.relays), func(i int) error {
		if relay := p.network.Relays[i]; relay.Process != nil {
			reach, _ := p.network.Reach(ctx, relay)
			stored := relay.DiskBytes()
			p.mu.Lock()
			defer p.mu.Unlock()
			p.played.Homes.Note(p.Relays[i].OutboundOnly, stored, reach.SplicedBytes)
		}
		return nil
	})
}
