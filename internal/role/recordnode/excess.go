package recordnode

import (
	"context"

	"golang.org/x/sync/errgroup"

	"baton/internal/connect/transport"
	"baton/internal/core/admission"
	"baton/internal/core/placement"
	"baton/internal/core/repair"
	"baton/internal/remote/lookup"
	"baton/internal/system/wait"
)

// chargeExcess periodically counts the copies that each sender with a quota has placed. A relay sees only its own
// share of a delivery, so it can't tell that there are too many in all.
func (n *node) chargeExcess(ctx context.Context) {
	client := transport.NewClient(n.key, n.client.Line())
	client.KeepIdle(maxCensusAsks)
	defer client.Close()
	for wait.Sleep(ctx, repair.NewPolicy(n.net.Timers).Audit) == nil {
		var group errgroup.Group
		group.SetLimit(maxJudging)
		for _, offer := range n.live.underQuota() {
			group.Go(func() error {
				n.countPlaced(ctx, client, offer)
				return nil
			})
		}
		_ = group.Wait() // nothing fails
	}
}

// countPlaced counts one delivery's placed copies. If no keeper answers, the last count stays.
func (n *node) countPlaced(ctx context.Context, client *transport.Client, offer admission.Offer) {
	rs, err := n.store.replicaState(offer.ID)
	if err != nil || rs.Set.Len() == 0 || placement.TermsOf(rs.Set.Admitted()).Unplaced {
		return
	}
	finder := lookup.Finder{Client: client, Network: n.net, Delivery: rs.Set.Admitted()}
	if copies, err := finder.CountPlaced(ctx, n.registry.Roster(), admission.FreeCopies(offer.Geometry, offer.Copies)); err == nil {
		n.live.placed(offer, copies)
	}
}

// underQuota returns the live deliveries whose invites have a quota.
func (l *liveTable) underQuota() (offers []admission.Offer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, row := range l.rows {
		if row.Offer.Quota > 0 {
			offers = append(offers, row.Offer)
		}
	}
	return offers
}

func (l *liveTable) placed(offer admission.Offer, copies int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.gate.Placed(offer, copies)
}
