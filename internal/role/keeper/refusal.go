package keeper

import (
	"context"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/wire"
)

// complain records a recipient's complaint that a holder refuses downloads. [repair.Duty.Refused] bounds what follows.
func (k *Keeper) complain(ctx context.Context, from identity.ID, request wire.Complaint) (wire.None, error) {
	a, err := k.admitted(request.Delivery, nil)
	if err != nil {
		return wire.None{}, err
	}
	if request.Ticket == (identity.Signature{}) && from != a.Sender || k.Node.Network.Newest().IsRecordNode(from) || !k.mayLook(ctx, a, from, request.Ticket) {
		return wire.None{}, wire.Forbidden.Refuse("only the sender and its recipients report a refusal")
	}
	news := false
	k.locked(func(now time.Time) {
		d := k.duties[a.ID]
		news = d != nil && d.Refused(request.Holder, now)
	})
	if news {
		k.Log.Warn("a recipient reports that a holder refuses downloads", "delivery", a.ID.Short(), "relay", request.Holder.Short())
		k.wake.Raise()
	}
	return wire.None{}, nil
}
