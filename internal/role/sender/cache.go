package sender

import (
	"context"
	"slices"
	"sync"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/mech/transport"
)

const (
	// A delivery with this many recipients gets cached copies of its data lots.
	crowd, cachedCopies = 10, 2
	cacheTime           = 500 * time.Millisecond
)

// cache asks the relays with the most uplink to spare to pull further copies from
// the holders. They announce them like any lot. Nothing depends on their answer.
func (u *upload) cache(ctx context.Context, call custody.RollCall) {
	ctx, cancel := context.WithTimeout(ctx, cacheTime)
	defer cancel()
	holders, load := u.finder().FromRollCall(u.roster, call), map[identity.ID]int{}
	for _, h := range holders.All() {
		load[h.ID] = h.Record.Lots.Len()
	}
	requests := map[network.Peer]*wire.HoldRequest{}
	for lot := range u.g.Lots() {
		if u.g.Column(lot) >= u.g.Data {
			continue
		}
		have := holders.Of(lot)
		for range cachedCopies {
			peer, ok := leastLoaded(u.roster.Relays(), load, have)
			if !ok {
				break
			}
			if requests[peer] == nil {
				requests[peer] = &wire.HoldRequest{Grant: u.admitted.Grant}
			}
			requests[peer].Lots = append(requests[peer].Lots, wire.LotOrder{Lot: lot, Peers: holders.Of(lot)})
			have = append(have, peer)
			load[peer.ID]++
		}
	}
	var calls sync.WaitGroup
	for peer, request := range requests {
		calls.Go(func() { _, _ = transport.Do(ctx, u.Client, peer, wire.Hold, *request) })
	}
	calls.Wait()
}

func leastLoaded(relays []roster.Relay, load map[identity.ID]int, but []network.Peer) (best network.Peer, ok bool) {
	var least float64
	for i := range relays {
		r := &relays[i]
		share := float64(load[r.ID]+1) / float64(placement.Uplink(r))
		if placement.Room(r) > 0 && !slices.Contains(but, r.Peer()) && (!ok || share < least) {
			best, least, ok = r.Peer(), share, true
		}
	}
	return best, ok
}
