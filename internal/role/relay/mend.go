package relay

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/repair"
	"baton/internal/core/share"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/mech/lookup"
	"baton/internal/mech/lotstore"
	"baton/internal/mech/swarm"
)

// A copy whose peers have offered nothing for this long turns into a rebuild.
const starvedTime = 4 * time.Second

func (r *relay) serveMend(ctx context.Context, from identity.ID, request wire.MendRequest) (wire.HoldReply, error) {
	reply := wire.HoldReply{Boot: r.boot}
	if from != r.node.Key.ID() && !r.follower.Knows(ctx, from) {
		return reply, r.refusal(wire.Forbidden.Refuse("only relays on the roster order mends"))
	}
	a, err := r.admitted(request.Grant)
	if err == nil {
		err = checkMends(a, request.Lots)
	}
	if err != nil {
		return reply, r.refusal(err)
	}
	var accepted []int
	for _, order := range request.Lots {
		if err := r.queueMend(a, order, r.volunteer(from)); err == nil {
			accepted = append(accepted, order.Lot)
		} else if reply.Refusal == nil || wire.Conflict.Has(err) {
			reply.Refusal = r.refusal(err)
		}
	}
	reply.Accepted = delivery.Lots(accepted...)
	return reply, nil
}

func checkMends(a *statement.Admitted, orders []wire.MendOrder) error {
	for _, order := range orders {
		if len(order.Stripe) > a.Geometry.Width() {
			return wire.Malformed.Refuse("an order lists more lots than a stripe has")
		}
		if err := checkOrders(a, append([]wire.LotOrder{order.LotOrder}, order.Stripe...), len(orders)); err != nil {
			return err
		}
	}
	return nil
}

func (r *relay) queueMend(a *statement.Admitted, order wire.MendOrder, by share.Account) error {
	var existing *lotstore.Lot
	if shelf := r.store.Shelf(a.ID); shelf != nil {
		existing = shelf.Lot(order.Lot)
	}
	_, final := r.mender.final.Get(lotKey{a.ID, order.Lot})
	switch {
	case existing != nil && existing.IsSigned():
		return nil
	case existing != nil && existing.IsDamaged():
		signal(r.mender.damaged) // its sound rows may be the last ones, so it is healed in place
		return nil
	case final && len(order.Peers) == 0:
		return wire.Conflict.Refuse(fmt.Sprintf("lot %d: %v", order.Lot, swarm.ErrBadParity))
	}
	return r.mender.add(newMendJob(a.Geometry, order, by), existing, r.store.Free(), func() (*lotstore.Lot, error) { return r.reserve(a, order.Lot) })
}

func (r *relay) mend(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	for job := r.mender.next(ctx); job != nil; job = r.mender.next(ctx) {
		running.Go(func() {
			r.metrics.mends.WithLabelValues(r.mendLot(ctx, job)).Inc()
			r.mender.done(job)
		})
	}
	return nil
}

// mendLot takes nobody's word that the lot is short. It returns the outcome's name.
func (r *relay) mendLot(ctx context.Context, job *mendJob) string {
	if !job.lot.Progress().Filling {
		return "needless"
	}
	found, peers, short := r.survey(ctx, job, askTimeout)
	if !short {
		return "needless"
	}
	if r.copyLot(ctx, job, peers) {
		return "copied"
	}
	a, err := job.lot.Admitted(), r.rebuild(ctx, job, found)
	switch {
	case err == nil:
		r.log.Info("rebuilt a lot from its stripe", "delivery", a.ID.Short(), "lot", job.Lot)
		return "rebuilt"
	case errors.Is(err, errNeedless):
		return "needless"
	case errors.Is(err, swarm.ErrBadParity):
		r.mender.final.Put(lotKey{a.ID, job.Lot}, struct{}{})
	}
	r.log.Info("could not mend a lot", "delivery", a.ID.Short(), "lot", job.Lot, "err", err)
	return "failed"
}

// survey returns the holders of a job's stripe, those that may have its lot, and
// whether the lot is short.
func (r *relay) survey(ctx context.Context, job *mendJob, patience time.Duration) (found lookup.Holders, peers []network.Peer, short bool) {
	a := job.lot.Admitted()
	stripe := a.Geometry.Stripe(job.Lot)
	found = r.findStripe(ctx, a, stripe)
	peers = r.others(union(job.Peers, found.Of(job.Lot)))
	peers = peers[:min(len(peers), wire.MaxPeers)]
	return found, peers, r.isShort(ctx, a, job.Lot, r.withinShare(a, stripe, found, peers), patience)
}

// copyLot pulls the lot until it is signed, or its peers give no more. Peers that
// the keeper doubts, so that it has named the stripe too, get a fixed time.
func (r *relay) copyLot(ctx context.Context, job *mendJob, peers []network.Peer) bool {
	// With no peer in the order, the keeper has just found every holder silent.
	patience := starvedTime
	if len(job.Peers) == 0 {
		patience /= 4
	}
	if len(peers) == 0 {
		return false
	}
	r.swarm.Extend(job.lot, peers, job.By, job.priority())
	doubtAt := time.Now().Add(repair.NewPolicy(r.net.Timers).Patience(job.lot.Admitted().Geometry) / 2)
	for r.swarm.Starved(job.lot) < patience && (len(job.stripe) == 0 || time.Now().Before(doubtAt)) {
		select {
		case <-job.lot.Progress().Done:
			return job.lot.IsSigned()
		case <-ctx.Done():
			return false
		case <-time.After(patience / 8):
		}
	}
	return false
}
