package fetch

import (
	"context"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/mech/holder"
	"baton/internal/mech/transport"
)

const auditTimeout = 10 * time.Second

// Remote makes the calls of [Relays] over the network. It leaves Find to the
// type that embeds it.
type Remote struct {
	Client *transport.Client
	Ticket identity.Signature
}

// Get implements [Relays].
func (r Remote) Get(ctx context.Context, peer network.Peer, at holder.Piece, get wire.GetPiece, into []byte, moved func(n int)) (wire.PieceVoucher, error) {
	get.Ticket = &r.Ticket
	return holder.Get(ctx, r.Client, peer, at, get, into, moved)
}

// Audit implements [Relays].
func (r Remote) Audit(ctx context.Context, peer network.Peer, at holder.Piece) {
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	request := wire.CustodyRequest{
		Delivery: at.Delivery, Ticket: r.Ticket, Nonce: holder.NewNonce(),
		Spots: []custody.Spot{{Lot: at.Lot, Row: at.Row}},
	}
	_, _ = transport.Do(ctx, r.Client, peer, wire.Custody, request) // the point is that the relay looks
}
