package liar

import (
	"context"
	"sync/atomic"

	"baton/internal/core/roster"
	"baton/internal/core/statement"
	"baton/internal/lab/lies/front"
)

// Nag has a relay order every lot of a delivery from every other relay, as endangered,
// whether or not it is short. It names no source, so it asks for rebuilds. It
// returns how many lots were taken on that the relays did not have.
func Nag(ctx context.Context, a *front.Actor, d *statement.Admitted) (int, error) {
	var taken atomic.Int64
	order := front.Order{Grant: d.Grant, Lots: firstLots(d.Geometry.Lots()), Endangered: true}
	err := everyRelay(ctx, a, func(relay roster.Relay) {
		held, _, _ := a.Probe(ctx, relay.Peer(), d, front.NewNonce()) // one that has none refuses
		lots, _ := a.Order(ctx, relay.Peer(), order)
		taken.Add(int64(lots.Without(held).Len()))
	})
	return int(taken.Load()), err
}
