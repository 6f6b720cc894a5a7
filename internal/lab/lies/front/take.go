package front

import (
	"context"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
)

// Take asks relay for the start of a piece, and returns its refusal, if any. A sender needs no ticket.
func (a *Actor) Take(ctx context.Context, relay network.Peer, piece frame.Piece, ticket identity.Signature) error {
	encoded := encode(frame.Ticket{Delivery: piece.Lot.Delivery, Signature: ticket}, frame.Want{Range: frame.Range{Piece: piece, Length: 1}})
	var refusal *wire.Refusal
	err := a.say(ctx, relay, encoded, func(f frame.Frame, data []byte) bool {
		if lack, ok := f.(frame.Lack); ok {
			refusal = lack.Refusal
		}
		return refusal != nil || len(data) > 0
	})
	if refusal != nil {
		return refusal
	}
	return err
}
