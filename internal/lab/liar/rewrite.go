package liar

import (
	"context"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/statement"
	"baton/internal/lab/front"
)

// SignReceipt signs for a sealed delivery, whatever a has of it and whatever the
// sender has done. The receipt claims the time at, or none if that is zero.
func SignReceipt(ctx context.Context, a *front.Actor, id delivery.ID, at time.Time) error {
	r, err := a.Records.Read(ctx, id)
	if err != nil {
		return err
	}
	receipt := statement.Complete{Delivery: id, Root: r.Seal.Root}
	if !at.IsZero() {
		receipt.Time = at.UnixMilli()
	}
	return a.Records.Write(ctx, id, a.Sign(receipt))
}

// CancelLate signs a backdated cancel, also for a delivery that has ended.
func CancelLate(ctx context.Context, a *front.Actor, id delivery.ID) error {
	return a.Records.Write(ctx, id, a.Sign(statement.Cancel{Delivery: id, Seq: 1, Time: 1}))
}
