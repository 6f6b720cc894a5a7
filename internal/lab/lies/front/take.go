package front

import (
	"context"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
)

// ProbeWithTicket is [Actor.Probe] for a recipient, and returns only the error.
func (a *Actor) ProbeWithTicket(ctx context.Context, relay network.Peer, id delivery.ID, ticket identity.Signature) error {
	_, err := Ask(ctx, a, relay, wire.Custody, wire.CustodyRequest{Delivery: id, Ticket: ticket})
	return err
}

// Take asks relay for the start of a delivery's first piece, and returns its refusal, if any.
func (a *Actor) Take(ctx context.Context, relay network.Peer, id delivery.ID, ticket identity.Signature) error {
	piece := frame.Piece{Lot: frame.Lot{Delivery: id}}
	encoded := encode(frame.Ticket{Delivery: id, Signature: ticket}, frame.Want{Range: frame.Range{Piece: piece, Length: 1}})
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
