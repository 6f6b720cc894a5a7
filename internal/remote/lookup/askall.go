package lookup

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/remote/holder"
)

const (
	askAllCalls   = 64 // in flight
	askAllTimeout = 5 * time.Second
)

// AskAll asks every relay on the roster what it holds. It is the last resort,
// since it costs a call for each. If ctx ends it returns what it has by then.
func (f Finder) AskAll(ctx context.Context, r *roster.Roster) (Holders, error) {
	holders, _, err := f.Canvass(ctx, r)
	return holders, err
}

// Canvass is like [Finder.AskAll], but also returns the relays that did not say what they hold. A relay that
// forges its answer does not count as silent.
func (f Finder) Canvass(ctx context.Context, r *roster.Roster) (_ Holders, silent []network.Peer, _ error) {
	auditor, nonce := holder.Auditor(f), holder.NewNonce()
	var mu sync.Mutex
	found, heard := claims{}, map[identity.ID]bool{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(askAllCalls)
	for _, relay := range r.Taking(f.Delivery.Format).Relays() {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, askAllTimeout)
			defer cancel()
			answer, err := auditor.Ask(ctx, relay.Peer(), nonce)
			if _, released := ReleaseIn(err, f.Network, f.Delivery.ID); released {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			heard[relay.ID] = err == nil || wire.Unknown.Has(err) || fault.Integrity.Has(err)
			if err == nil && answer.Sources().Len() > 0 {
				found.add(Holder{Peer: relay.Peer(), Record: answer.Record, Signed: answer.Signed, Current: true, Placement: answer.Placement, Sources: answer.Sources()})
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return Holders{}, nil, err
	}
	for _, relay := range r.Taking(f.Delivery.Format).Relays() {
		if !heard[relay.ID] {
			silent = append(silent, relay.Peer())
		}
	}
	if len(found) == 0 {
		return Holders{}, silent, passing("no relay that answers holds any of the delivery", nil)
	}
	return found.holders(), silent, nil
}
