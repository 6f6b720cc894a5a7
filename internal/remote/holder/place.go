package holder

import (
	"context"

	"baton/internal/core/custody"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
)

// Place has peer copy some lots from their holders, which it goes on with alone. Only the delivery's sender may ask that,
// with its placement for peer. The error is that of the first lot which peer refuses.
func (a Auditor) Place(ctx context.Context, peer network.Peer, placed custody.Placement, lots []wire.LotOrder) error {
	answers, err := a.talk(ctx, peer, frame.Reserve{Delivery: a.Delivery.ID, Grant: &a.Delivery.Grant, Lots: lots, Placement: placed})
	if err != nil {
		return err
	}
	defer answers.close()
	for {
		next, _, err := answers.next()
		if have, is := next.(frame.Have); is && have.Refusal != nil {
			return have.Refusal
		} else if err != nil || is && have.Lot.Index == lots[len(lots)-1].Lot {
			return err
		}
	}
}
