package recordnode

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// renewStale removes the releases of earlier epochs from reply, since no relay deletes data on those, and has the
// current epoch vote on them again. So only the few releases that some relay has missed are ever renewed.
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
