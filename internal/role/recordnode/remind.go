package recordnode

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/repair"
	"baton/internal/core/roster"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

const (
	maxReminding  = 16 // keepers at once
	remindTimeout = 10 * time.Second
)

// remindKeepers tells the first keepers of each handed-off delivery that it exists.
// Keepers learn of deliveries from holders, so one with no holder left would
// otherwise be reported by none. A keeper remembers for four times as long.
func (n *node) remindKeepers(ctx context.Context) {
	for wait.Sleep(ctx, repair.NewPolicy(n.net.Timers).Linger/4) == nil {
		relays, kept := n.registry.Roster(), map[network.Peer][]delivery.ID{}
		for _, id := range n.live.handedOff() {
			for _, first := range relays.Taking(n.live.format(id)).Ranked(id, repair.Reporters, func(roster.Relay) bool { return true }) {
				kept[first.Peer()] = append(kept[first.Peer()], id)
			}
		}
		var group errgroup.Group
		group.SetLimit(maxReminding)
		for keeper, ids := range kept {
			group.Go(func() error {
				if err := n.remind(ctx, keeper, ids); err != nil {
					n.log.Debug("could not remind a keeper", "keeper", keeper.ID.Short(), "err", err)
				}
				return nil
			})
		}
		_ = group.Wait() // nothing fails
	}
}

func (n *node) remind(ctx context.Context, keeper network.Peer, ids []delivery.ID) error {
	ctx, cancel := transport.WhileMoving(ctx, remindTimeout)
	defer cancel()
	for batch := range slices.Chunk(ids, wire.MaxReminders) {
		reply, err := transport.Do(ctx, n.client, keeper, wire.Remind, wire.RemindRequest{Deliveries: batch})
		if err != nil {
			return err
		}
		var news wire.RemindRequest
		for _, id := range batch {
			if slices.Contains(reply.Unknown, id) {
				news.Grants = append(news.Grants, n.liveGrant(id)...)
			}
		}
		if len(news.Grants) > 0 {
			if _, err := transport.Do(ctx, n.client, keeper, wire.Remind, news); err != nil {
				return err
			}
		}
	}
	return nil
}

// liveGrant returns a delivery's grant, or none if it has been released meanwhile.
func (n *node) liveGrant(id delivery.ID) []statement.Grant {
	if rs, err := n.store.replicaState(id); err == nil && rs.Set.Len() > 0 && rs.Set.Record().Release == nil {
		return []statement.Grant{rs.Set.Admitted().Grant}
	}
	return nil
}

// format returns that of a live delivery, or 0.
func (l *liveTable) format(id delivery.ID) delivery.Format {
	l.mu.Lock()
	defer l.mu.Unlock()
	if row := l.rows[id]; row != nil {
		return row.Offer.Format
	}
	return 0
}

func (l *liveTable) handedOff() (ids []delivery.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for id, row := range l.rows {
		if row.HandedOff {
			ids = append(ids, id)
		}
	}
	return ids
}
