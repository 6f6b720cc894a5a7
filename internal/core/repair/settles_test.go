package repair

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// wipe has every holder of the first lots lose them.
func (w *world) wipe(lots int) {
	for lot := range lots {
		for _, r := range w.holdersOf(lot) {
			w.drop(r, lot)
		}
	}
}

// faults are troubles after which repair once stopped. Each returns the copies that every lot can still have.
var faults = map[string]func(w *world) int{
	"rebuilds fail for an hour": func(w *world) int {
		w.wipe(1 + w.rng.IntN(w.g.Parity))
		for range 6 * 60 {
			w.run(10 * time.Second)
			for _, r := range w.relays {
				clear(r.filling)
			}
		}
		return copies
	},
	"rebuilds are late for an hour": func(w *world) int {
		w.wipe(1 + w.rng.IntN(w.g.Parity))
		w.copyTime = 100 * time.Hour
		w.run(time.Hour)
		w.copyTime = time.Minute
		for _, r := range w.relays {
			clear(r.filling)
		}
		return copies
	},
	"third copies are withheld": func(w *world) int {
		w.shortage = roster.Severe/3 + roster.Shortage(w.rng.IntN(12))
		w.list()
		w.wipe(2)
		for lot := 2; lot < w.g.Lots(); lot++ {
			w.drop(w.holdersOf(lot)[0], lot)
		}
		return placement.LeastCopies
	},
	"only two volunteers have room": func(w *world) int {
		w.wipe(2)
		for i, r := range w.relays {
			if r.Free = 0; i < 2 { // they hold every other lot already, so no third copy finds a place
				r.Free = r.Capacity
			}
			for lot := 2; lot < w.g.Lots(); lot++ {
				if delete(r.lots, lot); i < 2 {
					r.lots[lot] = true
				}
			}
			w.announce(r)
		}
		w.list()
		return 1
	},
	"a lot's holders are off the roster": func(w *world) int {
		for _, r := range w.holdersOf(w.rng.IntN(w.g.Lots())) {
			r.unlisted = true
		}
		w.list()
		w.appoint()
		return copies
	},
}

// unevenWorld has disks and lines that differ a hundredfold, uneven regions, and volunteers with several relays.
func unevenWorld(t *testing.T, relays int, seed uint64) *world {
	w := newWorld(t, relays, stripes(1), seed)
	for i, r := range w.relays {
		r.Region, r.Capacity, r.Uplink = fmt.Sprint(w.rng.IntN(1+w.rng.IntN(3))), 1e10<<w.rng.IntN(8), 1e6<<w.rng.IntN(8)
		if r.Free = r.Capacity; i > 20 && i%5 == 0 {
			r.Volunteer, r.RankKey = w.relays[i-1].Volunteer, w.relays[i-1].RankKey
		}
	}
	w.list()
	return w.handOff()
}

func TestOnceFaultsStopEveryLotThatCanBeMadeIsMade(t *testing.T) {
	for name, fault := range faults {
		for seed, relays := range []int{8, 18, 24, 60, 300} {
			w := unevenWorld(t, relays, uint64(seed))
			want := fault(w)
			end := w.now.Add(time.Hour)
			for least, _ := w.counts(); least < want; least, _ = w.counts() {
				if w.run(time.Minute); w.now.After(end) {
					t.Errorf("among %d relays, an hour after %s, a lot has %d copies", relays, name, least)
					break
				}
			}
		}
	}
}

func TestKeepersCountByThePlacementThatAHolderShows(t *testing.T) {
	w := newWorld(t, 60, stripes(1), 1).handOff()
	holder := slices.MaxFunc(w.relays, func(a, b *relay) int { return len(a.lots) - len(b.lots) })
	holder.placed = delivery.LotSet{}
	w.run(time.Hour)
	var holdings []placement.Holding
	for _, r := range w.relays {
		holdings = append(holdings, placement.Holding{Relay: r.Relay, Lots: r.record().Lots, Placed: r.placed})
	}
	if h := placement.Judge(w.g, copies, placement.NewCounter(w.terms(), w.roster).Count(holdings)); h.Short > 0 || w.ordered == 0 {
		t.Errorf("after %d orders, a census finds %+v", w.ordered, h)
	}
}
