package keeper

import (
	"context"
	"time"

	"baton/internal/core/wire"
)

// A lossInquiry is a keeper's poll of every relay, which it makes before it reports anything as lost. A holder
// that the keeper can't reach has never announced to it, and so is not even known to be silent.
type lossInquiry struct {
	next     time.Time
	heardAll bool
}

func (d *duty) inquiryIsDue(now time.Time) bool {
	if !d.SeemsLost(now) {
		d.loss.heardAll = false
		return false
	}
	return !now.Before(d.loss.next)
}

func (k *Keeper) inquire(ctx context.Context, d *duty) {
	heardAll := k.askAll(ctx, d)
	k.locked(func(now time.Time) { d.loss = lossInquiry{now.Add(k.policy.Turn), heardAll} })
}

// backlog is like [repair.Duty.Backlog], without a loss that some relay has not borne out.
func (d *duty) backlog(now time.Time) wire.Backlog {
	b := d.Backlog(now)
	if !d.loss.heardAll {
		b.Lost, b.LostDeliveries, b.SecondLost, b.SecondLostDeliveries = 0, 0, 0, 0
	}
	return b
}
