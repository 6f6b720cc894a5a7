package download_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/core/fault"
	"baton/internal/engine/download"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/seeded/world"
)

// A room is what a destination can take. The zero value is a folder's.
type room struct {
	pieces     int // its horizon
	onlyProven bool
	forgets    bool // it can read back only what lies beyond a missing piece
}

func (r *rig) checkRoom(job download.Take) {
	if job.Index < r.g.ListingPieces() {
		return
	}
	if r.room.onlyProven && job.Hash == nil {
		r.t.Errorf("piece %d is written before it is proven", job.Index)
	}
	for index := 0; r.room.pieces > 0 && index <= job.Index-r.room.pieces; index++ {
		if r.wanted.Has(index) && !r.got[index] {
			r.t.Fatalf("piece %d is written while piece %d is missing, with room for %d", job.Index, index, r.room.pieces)
		}
	}
}

func (r *rig) canRead(index int) bool {
	if !r.room.forgets || r.room.pieces == 0 || index < r.g.ListingPieces() {
		return r.got[index]
	}
	for older := index - 1; older > index-r.room.pieces && older >= 0; older-- {
		if r.wanted.Has(older) && !r.got[older] {
			return r.got[index]
		}
	}
	return false
}

func TestRandomFaultsEndWithinAnyHorizon(t *testing.T) {
	for seed := range 2 * uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			r := randomRig(t, random)
			r.room = room{pieces: random.IntN(2 << random.IntN(6)), onlyProven: random.IntN(4) > 0, forgets: random.IntN(2) == 0}
			r.first = random.IntN(r.g.Stripes())
			if random.IntN(2) == 0 {
				r.stallALot(random)
			}
			r.fetch(time.Hour, r.randomPart(random)...).mustSucceed(t, 10*time.Minute, 1000)
		})
	}
}

// stallALot gives the lots that were lost to a relay that never sends a whole piece.
func (r *rig) stallALot(random *rand.Rand) {
	stalled := r.addRelay()
	stalled.crawl, stalled.mute = always, random.IntN(2) == 0
	for lot, holders := range r.holders {
		if holders == nil {
			r.holders[lot] = []*relay{stalled}
		}
	}
}

func TestFalseParityNeverReachesADestinationThatNamesAtOnce(t *testing.T) {
	r := small(t, 8)
	r.room, r.falseParity, r.holders[1] = room{pieces: 4, onlyProven: true}, true, nil
	if end := r.fetch(time.Minute); !fault.Integrity.Has(end.err) {
		t.Fatalf("got %v", end.err)
	}
	for index, right := range r.got {
		if !right {
			t.Errorf("piece %d was written wrong", index)
		}
	}
}

// The line needs 16.8 s. A lot with no holder has no hashes either, so the rest of its stripe is fetched twice.
func TestAHorizonOfOneBandKeepsTheLineFull(t *testing.T) {
	long.Only(t)
	alone := func(r *rig) *relay {
		r.holders[7] = []*relay{r.addRelay()}
		return r.holders[7][0]
	}
	for name, c := range map[string]struct {
		spoil  func(*rig)
		within time.Duration
		waste  float64
	}{
		"healthy":         {func(*rig) {}, 18 * time.Second, 0.01},
		"a frozen relay":  {func(r *rig) { r.After(time.Second, r.holders[7][0].Freeze) }, 18 * time.Second, 0.01},
		"a stalled lot":   {func(r *rig) { alone(r).crawl = always }, 19 * time.Second, 0.02},
		"a slow lot":      {func(r *rig) { alone(r).SetLine(world.Line{Region: 1, Up: 0.5 * mbit, Down: mbit}) }, 19 * time.Second, 0.02},
		"a lot with none": {func(r *rig) { r.holders[7] = nil }, 26 * time.Second, 0.5},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, planned(t, 2e9), 60, 30*time.Millisecond)
			r.setLine(1000*mbit, 0)
			r.room = room{pieces: 256, onlyProven: true, forgets: true}
			c.spoil(r)
			r.fetch(time.Hour).mustSucceed(t, c.within, c.waste)
		})
	}
}
