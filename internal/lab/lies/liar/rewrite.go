package liar

import (
	"context"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/statement"
	"baton/internal/lab/lies/front"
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
	r, err := a.Records.Read(ctx, id)
	if err != nil {
		return err
	}
	return a.Records.Write(ctx, id, a.Sign(r.Admitted.Cancelling(1, time.UnixMilli(1))))
}

// CancelThrough has a record node pass a sender's cancel to its peers, with no votes.
func CancelThrough(ctx context.Context, sender, node *front.Actor, id delivery.ID) error {
	return node.Records.Write(ctx, id, sender.Sign(statement.Cancel{Delivery: id, Seq: 99}))
}
