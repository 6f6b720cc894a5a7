package download_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/wire"
	"baton/internal/engine/download"
	"baton/internal/engine/tuning"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/seeded/world"
)

func TestParityStandsInForLostLots(t *testing.T) {
	losses := map[string]func(*relay){
		"no holder":    nil,
		"frozen":       func(m *relay) { m.Freeze() },
		"trickling":    func(m *relay) { m.crawl = always },
		"wrong bytes":  func(m *relay) { m.garble = always },
		"gone already": func(m *relay) { m.refusal = wire.Unknown },
	}
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			r := small(t, 8)
			var last []*relay
			if lose != nil {
				last = append(last, r.addRelay())
				lose(last[0])
			}
			for _, lot := range []int{1, 5, r.g.Lot(1, 2), r.g.Lot(1, r.g.Data)} {
				r.holders[lot] = last
			}
			end, within := r.fetch(time.Minute), 2*time.Second
			switch name {
			case "frozen":
				within += tuning.AnswerTimeout
			case "wrong bytes":
				end = end.butForRaces()
			}
			end.mustSucceed(t, within, 0.25) // each lost piece is asked for once: 24 of 96
		})
	}
}

func TestParityOvertakesALotWhoseHoldersAreAllSlow(t *testing.T) {
	for _, bits := range []float64{0.1 * mbit, 0.5 * mbit} {
		r := newRig(t, planned(t, 240e6), 200, 100*time.Millisecond)
		slow := r.addRelay()
		slow.SetLine(world.Line{Region: 1, Up: bits, Down: mbit})
		r.holders[7] = []*relay{slow}
		r.fetch(time.Hour).butForRaces().mustSucceed(t, 23*time.Second, 0.01)
	}
}

// The disk needs over two minutes for the slow lot's rows, and its holder 30 s for the lot.
func TestASlowHolderOvertakesParityOnASlowerDisk(t *testing.T) {
	r := newRig(t, planned(t, 240e6), 200, 100*time.Millisecond)
	r.readTime = world.TimeFor(int64(r.g.PieceBytes), 1.5e6)
	slow := r.addRelay()
	slow.SetLine(world.Line{Region: 1, Up: mbit, Down: mbit})
	r.holders[7] = []*relay{slow}
	r.fetch(time.Hour).butForRaces().mustSucceed(t, time.Minute, 0.02)
}

func TestAHolderThatServesInBurstsDoesNotRestartTheParity(t *testing.T) {
	r := newRig(t, planned(t, 33e6), 60, 250*time.Millisecond)
	r.setLine(20*mbit, 0)
	crowded := r.addRelay()
	crowded.SetLine(world.Line{Region: 1, Up: 0.5 * mbit, Down: mbit})
	r.holders[7], r.holders[9] = []*relay{crowded}, []*relay{crowded}
	var pause func()
	pause = func() {
		crowded.Freeze()
		r.After(800*time.Millisecond, crowded.Thaw)
		r.After(time.Second, pause)
	}
	pause()
	r.fetch(time.Hour).mustSucceed(t, 18*time.Second, 0.025)
}

// With these seeds, two pieces of one row are only with a relay that sends a byte a second.
func TestTwoStalledPiecesDoNotWaitForEachOther(t *testing.T) {
	for _, seed := range []uint64{2344, 3242} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			r := randomRig(t, random)
			r.stallALot(random)
			r.fetch(10*time.Minute, r.randomPart(random)...).mustSucceed(t, 3*time.Minute, 1000)
		})
	}
}

func TestTheListingIsRebuiltFromItsRow(t *testing.T) {
	r := small(t, 8)
	r.holders[0] = nil
	r.fetch(time.Minute).mustSucceed(t, 2*time.Second, 0.1)
}

func TestARebuiltPieceCostsOnePiece(t *testing.T) {
	long.Only(t)
	r := newRig(t, planned(t, 2e9), 100, near)
	r.setLine(1000*mbit, 0)
	for column := range r.g.Parity {
		r.holders[r.g.Lot(column%2, 1+3*column)] = nil
	}
	r.fetch(time.Minute).mustSucceed(t, 18*time.Second, 0.01)
}

func TestAHolderThatGivesPiecesButNoHashesIsReplacedByParity(t *testing.T) {
	r := small(t, 8)
	mute := r.addRelay()
	mute.hashes, r.holders[3] = func(int) []digest.Hash { return nil }, []*relay{mute}
	r.fetch(time.Minute).butForRaces().mustSucceed(t, 12*time.Second, 0.1)
}

func TestARottenPieceOnDiskSpoilsNoRebuild(t *testing.T) {
	r := small(t, 8)
	r.kept, r.holders[r.g.Lot(0, 7)] = download.Between(1, 7), nil
	r.rotten.Add(3)
	r.fetch(time.Minute).mustSucceed(t, 2*time.Second, 0.2)
}

func TestOnePieceOfALostLotIsCheckedAgainstItsRoot(t *testing.T) {
	r := small(t, 8)
	r.holders[1] = nil
	r.fetch(time.Minute, 9).mustSucceed(t, 2*time.Second, 6*8)
}

func TestFalseParityIsCaught(t *testing.T) {
	cases := map[string]struct {
		lot         int
		hashesKnown bool
		only        []int
	}{
		"hashes known": {1, true, nil},
		"whole lot":    {1, false, nil},
		"the listing":  {0, false, nil},
		"one piece":    {1, false, []int{9}},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			r := small(t, 8)
			r.falseParity = true
			for _, m := range r.holders[c.lot] {
				m.garble = func(lot, _ int) bool { return lot == c.lot }
			}
			if !c.hashesKnown {
				r.holders[c.lot] = nil
			}
			end := r.fetch(time.Minute, c.only...)
			if !fault.Integrity.Has(end.err) {
				t.Fatalf("got %v", end.err)
			}
			mustSay(t, end.err.Error(), "parity is false")
		})
	}
}
