package front

import (
	"context"
	"slices"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/merkle"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/mech/holder"
	"baton/internal/mech/lookup"
)

// A Reservation is a sender's request that a relay set space aside for lots. One
// with no lots is only a sign of life.
type Reservation struct {
	Grant  statement.Grant
	Lots   []int
	Roots  []signed.Message // of the lots' stripes, once known
	Urgent bool
}

// Reserve returns the lots that relay took. The error says why it left others.
func (a *Actor) Reserve(ctx context.Context, relay network.Peer, r Reservation) (delivery.LotSet, error) {
	return inBatches(r.Lots, func(lots []int) (wire.HoldReply, error) {
		request := wire.HoldRequest{Grant: r.Grant, Roots: r.Roots, Urgent: r.Urgent}
		for _, lot := range lots {
			request.Lots = append(request.Lots, wire.LotOrder{Lot: lot})
		}
		return Ask(ctx, a, relay, wire.Hold, request)
	})
}

// MaxOrderBytes is the size of the largest order that a relay reads.
var MaxOrderBytes = wire.Mend.MaxRequestBytes

// An Order is a relay's request that another become a holder of lots.
type Order struct {
	Grant      statement.Grant
	Lots       []int
	Sources    []network.Peer // of every lot; with none, it asks for rebuilds
	Endangered bool
}

// Order returns the lots that relay took on. The error says why it left others.
func (a *Actor) Order(ctx context.Context, relay network.Peer, o Order) (delivery.LotSet, error) {
	return inBatches(o.Lots, func(lots []int) (wire.HoldReply, error) {
		request := wire.MendRequest{Grant: o.Grant}
		for _, lot := range lots {
			request.Lots = append(request.Lots, wire.MendOrder{LotOrder: wire.LotOrder{Lot: lot, Peers: o.Sources}, Endangered: o.Endangered})
		}
		return Ask(ctx, a, relay, wire.Mend, request)
	})
}

// inBatches asks for all lots, whatever the relay refuses, and asks once for none.
func inBatches(lots []int, ask func([]int) (wire.HoldReply, error)) (taken delivery.LotSet, refusal error) {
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

// PutPiece signs a piece of the actor's own delivery, and gives it to relay.
func (a *Actor) PutPiece(ctx context.Context, relay network.Peer, id delivery.ID, lot, row int, sealed []byte) error {
	signature := a.Sign(statement.Piece{Delivery: id, Lot: lot, Row: row, Hash: merkle.Piece(sealed)}).Signature
	return holder.Put(ctx, a.client, relay, holder.Piece{Delivery: id, Lot: lot, Row: row}, wire.PutPiece{Signature: signature}, sealed, nil)
}

// GetPiece returns a piece from relay, unchecked. ticket is nil for the sender or a relay.
func (a *Actor) GetPiece(ctx context.Context, relay network.Peer, d *statement.Admitted, lot, row int, ticket *identity.Signature) ([]byte, error) {
	sealed := make([]byte, d.Geometry.SealedBytes())
	_, err := holder.Get(ctx, a.client, relay, holder.Piece{Delivery: d.ID, Lot: lot, Row: row}, wire.GetPiece{Ticket: ticket}, sealed, nil)
	return sealed, err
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
