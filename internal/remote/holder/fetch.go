package holder

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/fault"
	"baton/internal/core/merkle"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/system/wait"
)

// A relay that says it is busy is asked again up to busyTries times, after the pause that relays ask for.
const busyTries, busyPause = 2, 500 * time.Millisecond

// An excerpt is a slice of a piece, with its true bytes if they are known.
type excerpt struct {
	custody.Spot
	data []byte
}

// Fetch takes a kilobyte of one of answer's lots from peer as a download or a repair would, since an audit shows only
// that the relay has the lots. After an audit that passed, the bytes must match the proof. Any error is of class
// [fault.Later], and says nothing about what the relay holds. Of the relay's refusals, only [wire.Busy] can be
// recognized in the error. Fetch returns nil for a relay that is credited with no lot.
func (a Auditor) Fetch(ctx context.Context, peer network.Peer, answer Answer) error {
	if answer.Lots.Len() == 0 || len(answer.Failed) > 0 {
		return nil
	}
	g, known := a.Delivery.Geometry, answer.proved
	if known.data == nil {
		known.Spot = custody.RandomSpot(g, answer.Lots.At(rand.N(answer.Lots.Len())), Unguessable())
	}
	want := frame.Range{Piece: frame.Piece{Lot: frame.Lot{Delivery: a.Delivery.ID, Index: known.Lot}, Row: known.Row}, Offset: known.Slice * merkle.SliceBytes}
	want.Length = min(merkle.ChunkBytes, g.SealedBytes()-want.Offset)
	// A busy relay holds repair back, but soon gives a turn to any other asker that has had none.
	got, err := a.fetchPatiently(ctx, peer, frame.Want{Range: want, Priority: wire.Handoff})
	if wire.Busy.Has(err) {
		return fmt.Errorf("relay %s: %w", peer.ID.Short(), err)
	} else if err == nil && known.data != nil && !bytes.HasPrefix(known.data, got) {
		err = errors.New("the bytes are false")
	}
	if err != nil {
		return fault.Later.Errorf("relay %s does not serve what it holds: %s", peer.ID.Short(), cmp.Or(context.Cause(ctx), err).Error())
	}
	return nil
}

func (a Auditor) fetchPatiently(ctx context.Context, peer network.Peer, request frame.Want) ([]byte, error) {
	got, err := a.fetch(ctx, peer, request)
	for try := 0; try < busyTries && wire.Busy.Has(err) && wait.Sleep(ctx, busyPause) == nil; try++ {
		got, err = a.fetch(ctx, peer, request)
	}
	return got, err
}

func (a Auditor) fetch(ctx context.Context, peer network.Peer, request frame.Want) (got []byte, _ error) {
	want := request.Range
	answers, err := a.talk(ctx, peer, request)
	if err != nil {
		return nil, err
	}
	defer answers.close()
	for len(got) < want.Length {
		next, data, err := answers.next()
		switch f := next.(type) {
		case nil, frame.Hello, frame.Vouch, frame.Ping:
		case frame.Data:
			if f.Range.Piece != want.Piece || f.Range.Offset != want.Offset+len(got) || f.Range.End() > want.End() {
				err = errors.New("it sends other bytes")
			}
			got = append(got, data...)
		case frame.Lack:
			err = cmp.Or(f.Refusal, wire.Unavailable.Refuse("it gives no reason"))
		default:
			err = errors.New("it gives no answer to the question")
		}
		if err != nil {
			return nil, err
		}
	}
	return got, nil
}
