package front

import (
	"context"
	"slices"

	"baton/internal/connect/transport"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/merkle"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/remote/holder"
	"baton/internal/remote/lookup"
)

// A Reservation is a sender's request that a relay set space aside for lots. One
// with no lots is only a sign of life.
type Reservation struct {
	Grant statement.Grant
	Lots  []int
	Roots []signed.Message // of the lots' stripes, once known
}

// Reserve returns the lots that relay took. The error says why it left others.
func (a *Actor) Reserve(ctx context.Context, relay network.Peer, r Reservation) (delivery.LotSet, error) {
	return inBatches(r.Lots, func(lots []int) (reply wire.RepairReply, _ error) {
		reserve := frame.Reserve{Delivery: r.Grant.ID(), Grant: &r.Grant}
		reserve.Placement = custody.Place(a.Key, a.Network.ID, reserve.Delivery, relay.ID, delivery.Lots(r.Lots...))
		open := map[frame.Lot]bool{}
		for _, lot := range lots {
			reserve.Lots, open[frame.Lot{Delivery: reserve.Delivery, Index: lot}] = append(reserve.Lots, wire.LotOrder{Lot: lot}), true
		}
		encoded := encode(reserve)
		for _, m := range r.Roots {
			roots, _ := signed.Decode[statement.StripeRoots](m) // the relay judges them
			encoded = frame.Append(encoded, frame.Roots{Delivery: reserve.Delivery, Stripe: roots.Stripe, Signed: m})
		}
		if len(lots) == 0 {
			return reply, a.say(ctx, relay, encoded, nil)
		}
		var taken []int
		err := a.say(ctx, relay, encoded, func(f frame.Frame, _ []byte) bool {
			if have, ok := f.(frame.Have); ok && open[have.Lot] {
				if delete(open, have.Lot); have.Refusal == nil {
					taken = append(taken, have.Lot.Index)
				} else {
					reply.Refusal = have.Refusal
				}
			}
			return len(open) == 0
		})
		reply.Accepted = delivery.Lots(taken...)
		return reply, err
	})
}

// MaxOrderBytes is the size of the largest order that a relay reads.
var MaxOrderBytes = wire.OrderRepair.MaxRequestBytes

// An Order is a relay's request that another become a holder of lots.
type Order struct {
	Grant      statement.Grant
	Lots       []int
	Sources    []network.Peer // of every lot; with none, it asks for rebuilds
	Endangered bool
}

// Order returns the lots that relay took on. The error says why it left others.
func (a *Actor) Order(ctx context.Context, relay network.Peer, o Order) (delivery.LotSet, error) {
	return inBatches(o.Lots, func(lots []int) (wire.RepairReply, error) {
		request := wire.RepairRequest{Grant: o.Grant}
		for _, lot := range lots {
			request.Lots = append(request.Lots, wire.RepairOrder{LotOrder: wire.LotOrder{Lot: lot, Peers: o.Sources}, Endangered: o.Endangered})
		}
		return Ask(ctx, a, relay, wire.OrderRepair, request)
	})
}

// inBatches asks for all lots, whatever the relay refuses, and asks once for none.
func inBatches(lots []int, ask func([]int) (wire.RepairReply, error)) (taken delivery.LotSet, refusal error) {
	batches := slices.Collect(slices.Chunk(lots, wire.MaxOrders))
	if len(batches) == 0 {
		batches = [][]int{nil}
	}
	for _, batch := range batches {
		reply, err := ask(batch)
		if err != nil {
			return taken, err
		}
		if taken = taken.Union(reply.Accepted); reply.Refusal != nil {
			refusal = reply.Refusal
		}
	}
	return taken, refusal
}

// PutPiece signs a piece of a lot that the actor has reserved, and gives it to relay.
func (a *Actor) PutPiece(ctx context.Context, relay network.Peer, id delivery.ID, lot, row int, sealed []byte) error {
	signature := a.Sign(statement.Piece{Delivery: id, Lot: lot, Row: row, Hash: merkle.Piece(sealed)}).Signature
	piece := frame.Piece{Lot: frame.Lot{Delivery: id, Index: lot}, Row: row}
	encoded := encode(frame.Follow{Delivery: id, Lots: delivery.Lots(lot)}, frame.Put{Piece: piece, Signature: signature},
		frame.Data{Range: frame.Range{Piece: piece, Length: len(sealed)}})
	var refusal *wire.Refusal
	err := a.say(ctx, relay, append(encoded, sealed...), func(f frame.Frame, _ []byte) bool {
		if lack, ok := f.(frame.Lack); ok && lack.Range.Piece == piece {
			refusal = lack.Refusal
		} else if have, ok := f.(frame.Have); ok && have.Lot == piece.Lot {
			refusal = have.Refusal
			return refusal != nil || have.Signed || have.Rows.Has(row)
		}
		return refusal != nil
	})
	if refusal != nil {
		return refusal
	}
	return err
}

// NewNonce returns a nonce that no relay can have signed before.
func NewNonce() custody.Nonce { return holder.NewNonce() }

// Probe returns the lots that relay signs for under nonce, and its receipt.
func (a *Actor) Probe(ctx context.Context, relay network.Peer, d *statement.Admitted, nonce custody.Nonce) (delivery.LotSet, signed.Message, error) {
	answer, err := holder.Auditor{Client: a.client, Network: a.Network, Delivery: d}.Ask(ctx, relay, nonce)
	return answer.Lots, answer.Signed, err
}

// Publish gives a roll call's receipts to the delivery's keepers.
func (a *Actor) Publish(ctx context.Context, relays *roster.Roster, d *statement.Admitted, receipts []signed.Message) error {
	return lookup.Finder{Client: a.client, Network: a.Network, Delivery: d}.Publish(ctx, relays, receipts)
}

// Accuse tells one keeper that a holder refuses downloads. The actor is the delivery's sender.
func (a *Actor) Accuse(ctx context.Context, keeper network.Peer, id delivery.ID, accused identity.ID) error {
	_, err := transport.Do(ctx, a.client, keeper, wire.Complain, wire.Complaint{Delivery: id, Holder: accused})
	return err
}
