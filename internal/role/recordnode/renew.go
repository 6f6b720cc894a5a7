package recordnode

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// renewStale takes the releases of earlier epochs out of reply, since no relay deletes
// on those, and has them voted anew. Only the few that a relay has missed ever are.
func (n *node) renewStale(reply *wire.ReleasesReply) {
	now := n.now().Epoch
	reply.Released = slices.DeleteFunc(reply.Released, func(ended wire.Ended) bool {
		stale := statement.Release(ended.Release).Epoch() < now
		if stale {
			select {
			case n.renewals <- ended.Delivery:
			default: // the relay asks again
			}
		}
		return stale
	})
}

func (n *node) renewLoop(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(maxReleasing)
	defer func() { _ = group.Wait() }()
	for {
		select {
		case id := <-n.renewals:
			group.Go(func() error {
				if err := n.release(ctx, id); err != nil {
					n.log.Debug("no new release yet", "delivery", id.Short(), "err", err)
				} else {
					n.registry.NoteRelease(id)
				}
				return nil
			})
		case <-ctx.Done():
			return
		}
	}
}
