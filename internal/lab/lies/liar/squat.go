package liar

import (
	"context"
	"sync/atomic"

	"baton/internal/core/geometry"
	"baton/internal/core/roster"
	"baton/internal/core/statement"
	"baton/internal/lab/lies/front"
)

// A Squatter is a user who has offers admitted, reserves their lots, and uploads nothing.
type Squatter struct {
	*front.Actor
	Offers []*statement.Admitted
}

// NewSquatter has some offers of that many bytes and copies admitted.
func NewSquatter(ctx context.Context, a *front.Actor, offers int, bytes int64, copies int) (*Squatter, error) {
	g, err := geometry.Plan(1, bytes)
	if err != nil {
		return nil, err
	}
	s := &Squatter{Actor: a}
	for range offers {
		grant, err := putOnRecord(ctx, a, offerOf(a, g, copies))
		if err != nil {
			return nil, err
		}
		offer, err := grant.Open(a.Network)
		if err != nil {
			return nil, err
		}
		s.Offers = append(s.Offers, offer)
	}
	return s, nil
}

// Squat reserves every lot on every relay, and returns how many it got.
func (s *Squatter) Squat(ctx context.Context) (int, error) {
	return s.reserve(ctx, firstLots)
}

// Linger tells every relay that the sender is still there, and asks for nothing.
func (s *Squatter) Linger(ctx context.Context) error {
	_, err := s.reserve(ctx, func(int) []int { return nil })
	return err
}

func (s *Squatter) reserve(ctx context.Context, pick func(lots int) []int) (int, error) {
	var reserved atomic.Int64
	err := everyRelay(ctx, s.Actor, func(relay roster.Relay) {
		for _, offer := range s.Offers {
			taken, _ := s.Reserve(ctx, relay.Peer(), front.Reservation{Grant: offer.Grant, Lots: pick(offer.Geometry.Lots())})
			reserved.Add(int64(taken.Len()))
		}
	})
	return int(reserved.Load()), err
}
