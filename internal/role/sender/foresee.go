package sender

import (
	"context"
	"sync"

	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/mech/follow"
	"baton/internal/mech/transport"
)

// A relay needs a connection for pieces and one for calls. Many more handshakes
// than mostEarlyDials would hold up the offer on a slow link.
const connsPerRelay, mostEarlyDials = 2, 128

// foresee picks relays for the first stripe from the last roster that this home
// saw, and dials them while the offer waits for admission. That saves two round
// trips. The upload prefers those that the fresh roster still lists. The dials end
// with ctx, and wait returns after them.
func (s *send) foresee(ctx context.Context, g geometry.Geometry) (likely []identity.ID, wait func()) {
	var dials sync.WaitGroup
	placer := newPlacer(g, s.Copies, follow.Cached(s.Home.Network, s.Home.RosterFile()), newRand())
	picked := map[identity.ID]roster.Relay{}
	for range s.Copies {
		for lot := range g.Width() {
			if r, err := placer.Pick(lot); err == nil {
				picked[r.ID] = r
			}
		}
	}
	room := min(mostEarlyDials, transport.MaxFlows()/2)
	each := min(max(room/max(len(picked), 1), 1), connsPerRelay)
	for id, r := range picked {
		likely = append(likely, id)
		for n := 0; n < each && room > 0; n, room = n+1, room-1 {
			dials.Go(func() { s.Client.Warm(ctx, r.Peer()) })
		}
	}
	return likely, dials.Wait
}
