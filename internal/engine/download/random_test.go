package download_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/wire"
	"baton/internal/engine/download"
)

var seeds = flag.Int("seeds", 150, "how many random downloads to run")

// Relays fail in every way for a while, and each stripe has lost up to its parity for good.
func TestRandomFaultsEndInTheRightPieces(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			r := randomRig(t, random)
			r.fetch(10*time.Minute, r.randomPart(random)...).mustSucceed(t, 3*time.Minute, 1000)
		})
	}
}

func randomRig(t *testing.T, random *rand.Rand) *rig {
	g := shape(16<<10<<random.IntN(3), 2+random.IntN(7), 1+random.IntN(3), 1+random.IntN(12), 1+random.IntN(6))
	g.ListingBytes += random.Int64N(int64(g.PieceBytes)) * int64(random.IntN(2))
	g.ContentBytes -= random.Int64N(min(g.ContentBytes, int64(2*g.PieceBytes)))
	r := newRig(t, g, 3+random.IntN(6), near<<random.IntN(4))
	r.writeTime = time.Duration(random.IntN(3)) * 100 * time.Millisecond
	for _, m := range r.relays {
		r.spoilForAWhile(m, random)
	}
	for stripe := range g.Stripes() {
		for range random.IntN(g.Parity + 1) {
			r.holders[g.Lot(stripe, random.IntN(g.Width()))] = nil
		}
	}
	return r
}

func (r *rig) spoilForAWhile(m *relay, random *rand.Rand) {
	some := func(lot, row int) bool { return (lot*7+row*3+int(m.ID[0]))%4 == 0 }
	faults := []func(){
		func() {}, m.Kill, m.Freeze,
		func() { m.crawl = some },
		func() { m.refusal = wire.Busy },
		func() { m.refusal = wire.Unavailable },
		func() { m.hashes = func(int) []digest.Hash { return nil } },
		func() { m.hiddenBelow = download.Everyone },
	}
	if m == r.relays[0] || m == r.relays[1] { // so each lot has a holder that never denies or garbles it
		faults = append(faults, func() { m.garble = some }, func() { m.garble = always }, func() { m.refusal = wire.Unknown })
	}
	r.After(time.Duration(random.IntN(600))*time.Millisecond, faults[random.IntN(len(faults))])
	r.After(time.Duration(1+random.IntN(40))*time.Second, func() {
		m.crawl, m.refusal, m.hashes = nil, "", nil
		m.start()
	})
}

// randomPart returns some pieces, or nil for all. It may also keep some from an earlier run.
func (r *rig) randomPart(random *rand.Rand) (only []int) {
	kind := random.IntN(3)
	for index := r.g.ListingPieces(); index < r.g.Pieces(); index++ {
		switch {
		case kind == 0 || random.IntN(2) == 0:
		case kind == 1:
			only = append(only, index)
		default:
			if r.kept.Add(index); random.IntN(8) == 0 {
				r.rotten.Add(index)
			}
		}
	}
	return only
}
