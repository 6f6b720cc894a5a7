package download_test

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/lab/seeded/world"
)

// Near relays on a busy machine stop for moments, and races for their work use up the budget for waste.
func TestTheLastPieceComesThoughRacesHaveUsedUpTheirBudget(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := newRigIn(t, world.New(seed, world.Regions(time.Millisecond)), planned(t, 20e6), 3)
			r.setLine(float64(100+r.Rand.IntN(900))*mbit, 0)
			for _, m := range r.relays {
				m.SetLine(world.Line{Region: 1, Up: 1000 * mbit, Down: 1000 * mbit})
				m.mute = true
				at := time.Duration(r.Rand.IntN(800)) * time.Millisecond
				r.After(at, m.Freeze)
				r.After(at+time.Duration(r.Rand.IntN(1200))*time.Millisecond, m.Thaw)
			}
			lastPiece(r)
			r.fetch(time.Minute).mustSucceed(t, 10*time.Second, 1)
		})
	}
}

// The nearest holder is the first choice for a range, and has many idle flows at the end.
func TestTheLastPieceLeavesTheNearestHolderIfThatTrickles(t *testing.T) {
	const ms = time.Millisecond
	trips := world.RoundTrips{{ms, 5 * ms, 25 * ms}, {5 * ms, ms, 25 * ms}, {25 * ms, 25 * ms, ms}}
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := newRigIn(t, world.New(seed, trips), planned(t, 20e6), 3)
			r.setLine(1000*mbit, 0)
			for _, m := range r.relays {
				m.SetLine(world.Line{Region: 2, Up: 1000 * mbit, Down: 1000 * mbit})
			}
			lot, _ := lastPiece(r)
			r.holders[lot][0].SetLine(world.Line{Region: 1, Up: 1000 * mbit, Down: 1000 * mbit})
			r.fetch(time.Minute).mustSucceed(t, 3*time.Second, 0.1)
		})
	}
}
