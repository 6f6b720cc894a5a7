package relay

import (
	"context"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/repair"
	"baton/internal/core/wire"
)

// maxAttended bounds the uploads that the relay remembers. To forget one costs
// at most a surplus copy.
const maxAttended = 4096

// noteHold serves a Hold, which shows that the sender is at work.
func (r *relay) noteHold(ctx context.Context, from identity.ID, request wire.HoldRequest) (wire.HoldReply, error) {
	reply, err := r.serveHold(ctx, from, request)
	if err != nil {
		return reply, err
	}
	r.placed.Put(request.Grant.ID(), time.Now())
	if err := r.keepPlacement(request.Grant.ID(), request.Placement); err != nil {
		return reply, r.refusal(err)
	}
	return reply, nil
}

// noteRollCall serves a Custody call. The sender's shows that it has placed every lot.
func (r *relay) noteRollCall(ctx context.Context, from identity.ID, request wire.CustodyRequest) (wire.CustodyReply, error) {
	if r.attended(request.Delivery) {
		if _, a, err := r.shelf(request.Delivery); err == nil && from == a.Sender {
			r.placed.Put(a.ID, time.Time{})
		}
	}
	reply, err := r.serveCustody(ctx, from, request)
	if err == nil {
		reply.Placement = r.placement(request.Delivery)
	}
	return reply, err
}

// attended reports whether a delivery's sender has lately placed lots here, and
// has not called the roll since. After a restart that is so only once it is back.
func (r *relay) attended(id delivery.ID) bool {
	at, _ := r.placed.Get(id)
	return time.Since(at) < repair.NewPolicy(r.net.Timers).Young
}
