package front

import (
	"context"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/remote/holder"
)

// A Donor makes the calls of a healing, with lots and relays of its own choice.
type Donor holder.Auditor

// A Lot is a whole lot, as a donor has it or makes it up.
type Lot struct {
	Index  int
	Head   custody.Head
	Pieces [][]byte
}

// Download returns a lot as one of its holders has it.
func (d Donor) Download(ctx context.Context, from network.Peer, index int) (lot Lot, err error) {
	lot.Index = index
	lot.Head, err = holder.Auditor(d).Head(ctx, from, index)
	lot.Pieces = make([][]byte, len(lot.Head.Pieces))
	for row := 0; row < len(lot.Pieces) && err == nil; row++ {
		lot.Pieces[row], err = holder.Auditor(d).Piece(ctx, from, index, row, lot.Head.Pieces[row])
	}
	return lot, err
}

// Give returns nil if the relay signs for the lot. With no pieces, it only has the lot set aside, and fails after ten seconds.
func (d Donor) Give(ctx context.Context, to network.Peer, lot Lot) error {
	filling := holder.Filling{Lot: lot.Index, Head: lot.Head, Patience: 10 * time.Second, Moved: func(int) error { return nil }}
	if lot.Pieces != nil {
		filling.Piece = func(_ context.Context, row int, sealed []byte) (identity.Signature, error) {
			copy(sealed, lot.Pieces[row])
			return identity.Signature{}, nil
		}
	}
	return holder.Auditor(d).Fill(ctx, to, filling)
}
