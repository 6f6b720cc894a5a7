package recordnode

import (
	"context"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

// drawsBucket is made by its first write, since a store of format 1 lacks it.
var drawsBucket = []byte("draws")

// draw answers only a relay whose invite is spent, and only for its own volunteer.
func (n *node) draw(ctx context.Context, from identity.ID, request wire.DrawRequest) (record.RankAnswer, error) {
	inviteState, err := n.joinedRelay(request.Serial, from)
	if err != nil {
		return record.RankAnswer{}, err
	}
	volunteer := inviteState.Member.Terms().Volunteer
	drawn, err := request.Bid.Check(n.now(), volunteer)
	if err != nil {
		return record.RankAnswer{}, err
	}
	draw, err := query(n.store, func(tx *bolt.Tx) (record.Draw, error) { return drawIn(tx, volunteer) })
	if err == nil && draw.Take(n.now().Epoch, volunteer, request.Bid, drawn) != draw {
		err = n.store.update(ctx, func(t *txn) error {
			return t.editDraw(volunteer, func(old record.Draw) record.Draw {
				draw = old.Take(n.now().Epoch, volunteer, request.Bid, drawn)
				return draw
			})
		})
	}
	if err != nil {
		return record.RankAnswer{}, err
	}
	return draw.Answer(n.now(), n.key, volunteer, request.Bid), nil
}

// drawKey is never empty, as a key of the store must not be.
func drawKey(volunteer string) []byte { return codec.Encode(volunteer) }

func drawIn(tx *bolt.Tx, volunteer string) (record.Draw, error) {
	value := get(tx, drawsBucket, drawKey(volunteer))
	if value == nil {
		return record.Draw{}, nil
	}
	draw, err := codec.Decode[record.Draw](value)
	if err != nil {
		return draw, damaged("a draw", err)
	}
	return draw, nil
}

func (t *txn) editDraw(volunteer string, apply func(record.Draw) record.Draw) error {
	draw, err := drawIn(t.tx, volunteer)
	if err != nil {
		return err
	}
	draw = apply(draw)
	t.put(drawsBucket, drawKey(volunteer), codec.Encode(draw))
	t.listDraw(volunteer, draw)
	return nil
}
