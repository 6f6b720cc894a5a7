package lookup

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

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

// Canvass is [Finder.AskAll] that also reports whether every relay said what it holds.
func (f Finder) Canvass(ctx context.Context, r *roster.Roster) (_ Holders, allAnswered bool, _ error) {
	var answers atomic.Int64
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
			if err == nil || wire.Unknown.Has(err) {
				answers.Add(1)
			}
			if err == nil && answer.Sources().Len() > 0 {
				mu.Lock()
				defer mu.Unlock()
				found.add(Holder{Peer: relay.Peer(), Record: answer.Record, Signed: answer.Signed, Current: true, Placement: answer.Placement, Sources: answer.Sources()})
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return Holders{}, false, err
	}
	allAnswered = int(answers.Load()) == len(r.Relays())
	if len(found) == 0 {
		return Holders{}, allAnswered, passing("no relay that answers holds any of the delivery", nil)
	}
	return found.holders(), allAnswered, nil
}
