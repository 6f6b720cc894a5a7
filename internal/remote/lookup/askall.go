package lookup

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/roster"
	"baton/internal/remote/holder"
)

const (
	askAllCalls   = 64 // in flight
	askAllTimeout = 5 * time.Second
)

// AskAll asks every relay on the roster what it holds. It is the last resort,
// since it costs a call for each. If ctx ends it returns what it has by then.
func (f Finder) AskAll(ctx context.Context, r *roster.Roster) (Holders, error) {
	auditor, nonce := holder.Auditor(f), holder.NewNonce()
	var mu sync.Mutex
	found := claims{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(askAllCalls)
	for _, relay := range r.Relays() {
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
			if err == nil && answer.Lots.Len() > 0 {
				mu.Lock()
				defer mu.Unlock()
				found.add(Holder{relay.Peer(), answer.Record, answer.Signed, true, answer.Placement})
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return Holders{}, err
	}
	if len(found) == 0 {
		return Holders{}, passing("no relay that answers holds any of the delivery", nil)
	}
	return found.holders(), nil
}
