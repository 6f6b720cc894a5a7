package recordnode

import (
	"context"
	"slices"
	"sync"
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
	rechecks      = 10 // of the unreported deliveries, between two reminders of all
)

// remindKeepers tells the first keepers of each handed-off delivery that it exists.
// Keepers learn of deliveries from holders, so one with no holder left would
// otherwise be reported by nobody. A keeper remembers for four times as long.
//
// It also counts the deliveries that no keeper reports on, and asks about those more often.
func (n *node) remindKeepers(ctx context.Context) {
	period := repair.NewPolicy(n.net.Timers).Linger / 4
	var unreported []delivery.ID
	for last := time.Now(); wait.Sleep(ctx, period/rechecks) == nil; {
		relays, ids := n.registry.Roster(), slices.DeleteFunc(unreported, func(id delivery.ID) bool { return !n.live.has(id) })
		if time.Since(last) >= period || len(relays.Relays()) == 0 {
			ids, last = n.live.handedOff(), time.Now()
		}
		unreported = n.remindAll(ctx, relays, ids)
		n.registry.SetUnreported(len(unreported))
	}
}

// remindAll returns those of ids on which no keeper reports.
func (n *node) remindAll(ctx context.Context, relays *roster.Roster, ids []delivery.ID) (unreported []delivery.ID) {
	kept := map[network.Peer][]delivery.ID{}
	for _, id := range ids {
		for _, first := range relays.Ranked(id, repair.Reporters, func(roster.Relay) bool { return true }) {
			kept[first.Peer()] = append(kept[first.Peer()], id)
		}
	}
	var mu sync.Mutex
	reported := map[delivery.ID]bool{}
	var group errgroup.Group
	group.SetLimit(maxReminding)
	for keeper, ids := range kept {
		group.Go(func() error {
			sure, err := n.remind(ctx, keeper, ids)
			if err != nil {
				n.log.Debug("could not remind a keeper", "keeper", keeper.ID.Short(), "err", err)
			}
			mu.Lock()
			defer mu.Unlock()
			for _, id := range sure {
				reported[id] = true
			}
			return nil
		})
	}
	_ = group.Wait() // nothing fails
	return slices.DeleteFunc(ids, func(id delivery.ID) bool { return reported[id] })
}

// remind returns those of ids on which keeper reports, also with an error.
func (n *node) remind(ctx context.Context, keeper network.Peer, ids []delivery.ID) (reported []delivery.ID, _ error) {
	ctx, cancel := transport.WhileMoving(ctx, remindTimeout)
	defer cancel()
	for batch := range slices.Chunk(ids, wire.MaxReminders) {
		reply, err := transport.Do(ctx, n.client, keeper, wire.Remind, wire.RemindRequest{Deliveries: batch})
		if err != nil {
			return reported, err
		}
		var news wire.RemindRequest
		for _, id := range batch {
			if slices.Contains(reply.Unknown, id) {
				news.Grants = append(news.Grants, n.liveGrant(id)...)
			} else if !slices.Contains(reply.Unsure, id) {
				reported = append(reported, id)
			}
		}
		if len(news.Grants) > 0 {
			if _, err := transport.Do(ctx, n.client, keeper, wire.Remind, news); err != nil {
				return reported, err
			}
		}
	}
	return reported, nil
}

// liveGrant returns a delivery's grant, or none if it has been released meanwhile.
func (n *node) liveGrant(id delivery.ID) []statement.Grant {
	if b, err := n.store.ballot(id); err == nil && b.Set.Len() > 0 && b.Set.Record().Release == nil {
		return []statement.Grant{b.Set.Admitted().Grant}
	}
	return nil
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
