package holder

import (
	"context"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/merkle"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
)

// ReadLot downloads a whole lot from peer as a repair would, and keeps nothing. It returns an error of class
// [fault.Later] unless every piece has its hash in pieces.
func (a Auditor) ReadLot(ctx context.Context, peer network.Peer, lot int, pieces []digest.Hash) error {
	for row, hash := range pieces {
		want := frame.Range{Piece: frame.Piece{Lot: frame.Lot{Delivery: a.Delivery.ID, Index: lot}, Row: row}, Length: a.Delivery.Geometry.SealedBytes()}
		got, err := a.fetchPatiently(ctx, peer, frame.Want{Range: want, Priority: wire.Repair})
		if err != nil {
			return fault.Later.Errorf("relay %s does not serve row %d of lot %d: %s", peer.ID.Short(), row, lot, err.Error())
		} else if merkle.Piece(got) != hash {
			return fault.Later.Errorf("relay %s serves a false row %d of lot %d", peer.ID.Short(), row, lot)
		}
	}
	return nil
}
