package holder

import (
	"context"

	"baton/internal/core/custody"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
)

// Place asks peer to copy some lots from their holders, and peer then does so on its own. Only the delivery's sender
// may ask, with its placement for peer. The error is peer's first refusal of a lot.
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
