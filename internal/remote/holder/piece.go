package holder

import (
	"context"
	"errors"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/digest"
	"baton/internal/core/merkle"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/tuning"
)

// pieceTime is enough for a piece on a line of 10 kB/s.
const pieceTime = 2 * time.Minute

// Head returns a lot's piece hashes and its stripe's signed roots, which it has checked.
func (a Auditor) Head(ctx context.Context, peer network.Peer, lot int) (custody.Head, error) {
	ctx, cancel := context.WithTimeout(ctx, tuning.Stall)
	defer cancel()
	answers, err := a.talk(ctx, peer, frame.WantHashes{Lot: frame.Lot{Delivery: a.Delivery.ID, Index: lot}, Roots: true})
	if err != nil {
		return custody.Head{}, err
	}
	defer answers.close()
	for {
		next, _, err := answers.next()
		switch got, is := next.(frame.Hashes); {
		case err != nil:
			return custody.Head{}, err
		case !is:
		case got.Refusal != nil:
			return custody.Head{}, got.Refusal
		case got.Roots == nil:
			return custody.Head{}, errors.New("it gives no roots")
		default:
			head := custody.Head{Roots: *got.Roots, Pieces: got.Pieces}
			_, err := head.Check(a.Delivery, lot)
			return head, err
		}
	}
}

// Piece downloads one sealed piece, which must have the given hash.
func (a Auditor) Piece(ctx context.Context, peer network.Peer, lot, row int, hash digest.Hash) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, pieceTime)
	defer cancel()
	whole := frame.Range{Piece: frame.Piece{Lot: frame.Lot{Delivery: a.Delivery.ID, Index: lot}, Row: row}, Length: a.Delivery.Geometry.SealedBytes()}
	sealed, err := a.fetchPatiently(ctx, peer, frame.Want{Range: whole, Priority: wire.Receiving})
	if err == nil && merkle.Piece(sealed) != hash {
		err = errors.New("the bytes are false")
	}
	return sealed, err
}

// Serves reports whether peer gives a whole random piece of a lot, as it would in a download.
func (a Auditor) Serves(ctx context.Context, peer network.Peer, lot int) bool {
	head, err := a.Head(ctx, peer, lot)
	if err == nil {
		row := Unguessable().IntN(len(head.Pieces))
		_, err = a.Piece(ctx, peer, lot, row, head.Pieces[row])
	}
	return err == nil
}
