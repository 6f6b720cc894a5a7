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

// inRegions puts one relay in each so many outside the region "home", and hands the delivery off.
func inRegions(t *testing.T, each int, seed uint64) *world {
	w := newWorld(t, 60, stripes(1), seed)
	for i, r := range w.relays {
		if r.Region = "home"; i%each == 0 {
			r.Region = fmt.Sprint("away-", i/each%2)
		}
	}
	w.list()
	return w.handOff()
}

// confine gives the first lots three holders at home, which the sender did not choose, and then has the others go.
func (w *world) confine(lots int, leave func(r *relay, lot int)) {
	counter := placement.NewCounter(w.terms(), w.roster)
	for lot := range lots {
		others, atHome := w.holdersOf(lot), 0
		for candidate := range counter.Candidates(lot) {
			if r := w.byID[candidate.ID]; r.Region == "home" && atHome < copies && !slices.Contains(others, r) && len(r.lots) < counter.Share {
				r.lots[lot], atHome = true, atHome+1
				w.announce(r)
			}
		}
		for _, r := range others {
			leave(r, lot)
		}
	}
}

func (w *world) drop(r *relay, lot int) {
	delete(r.lots, lot)
	w.announce(r)
}

func (w *world) outside(lot int) (n int) {
	for _, r := range w.holdersOf(lot) {
		if r.Region != "home" && !r.Draining {
			n++
		}
	}
	return n
}

func TestALotThatIsLeftInOneRegionGetsOneCopyElsewhere(t *testing.T) {
	const lots = 4
	for seed := range uint64(5) {
		for how, leave := range map[string]func(w *world, r *relay, lot int){
			"drop it": (*world).drop,
			"drain":   func(w *world, r *relay, _ int) { r.Draining = true; w.list(); w.appoint() },
		} {
			w := inRegions(t, 2, seed)
			w.confine(lots, func(r *relay, lot int) { leave(w, r, lot) })
			w.run(w.policy.Grace + 2*w.policy.Probe + time.Minute)
			if b := w.backlog(); b.Lots > 0 && how != "drain" {
				t.Errorf("seed %d: lots with all their copies are reported as %+v", seed, b)
			}
			w.run(time.Hour)
			for lot := range lots {
				if n := w.outside(lot); n != 1 {
					t.Errorf("seed %d: lot %d has %d copies elsewhere, after its holders there %s", seed, lot, n, how)
				}
			}
		}
	}
}

func TestARegionThatIsNearlyTheNetworkCostsNoFurtherCopies(t *testing.T) {
	w := inRegions(t, 20, 1)
	w.confine(4, w.drop)
	w.exact()
}

func TestRelaysThatRefuseToSpreadDelayNoRepair(t *testing.T) {
	w := inRegions(t, 2, 1)
	for _, r := range w.relays {
		r.swamped = true
	}
	w.confine(8, w.drop)
	w.run(time.Hour)
	if w.refused == 0 || w.ordered > 0 {
		t.Fatalf("%d orders were refused, and %d taken", w.refused, w.ordered)
	}
	w.kill(w.holdersOf(0)[0])
	w.repaired(w.policy.Grace + 2*w.policy.Probe + w.policy.Turn)
}

func TestARelayTakesAFurtherCopyOnlyToSpreadALot(t *testing.T) {
	w := inRegions(t, 2, 1)
	w.confine(1, w.drop)
	var proved []placement.Holding
	for _, r := range w.holdersOf(0) {
		proved = append(proved, placement.Holding{Relay: r.Relay, Lots: delivery.Lots(0)})
	}
	counter := placement.NewCounter(w.terms(), w.roster)
	for _, r := range w.relays {
		census := Census{Terms: w.terms(), Roster: w.roster, Self: r.ID}
		want := r.Region != "home" && !counter.Stray(0, &r.Relay, delivery.LotSet{})
		if short, sure := census.Judge(proved, 0); short != want || !sure {
			t.Errorf("a relay in %s finds the lot short: %v", r.Region, short)
		}
		if _, sure := census.Judge(proved, 1); sure == want {
			t.Errorf("a relay in %s is sure while a holder is silent: %v", r.Region, sure)
		}
		elsewhere := placement.Holding{Relay: roster.Relay{Volunteer: "another", Region: "far"}, Lots: delivery.Lots(0)}
		if short, _ := census.Judge(append(proved, elsewhere), 0); short {
			t.Errorf("a relay in %s takes a lot that is spread", r.Region)
		}
	}
}

func TestAReportedHolderStillCountsForItsRegion(t *testing.T) {
	for seed := range uint64(5) {
		w := inRegions(t, 2, seed)
		w.confine(1, w.drop)
		w.run(time.Hour)
		holders := w.holdersOf(0)
		away := slices.IndexFunc(holders, func(r *relay) bool { return r.Region != "home" })
		w.complain(holders[away])
		w.run(w.policy.Distrust / 2)
		if n := len(w.holdersOf(0)); n != copies+1 {
			t.Errorf("seed %d: a report has left the lot with %d copies", seed, n)
		}
	}
}

// inOneRegion returns a world whose sender has put every copy in the region "home", as bb3da490 did where that had the
// better relays. The other half of the relays are full.
func inOneRegion(t *testing.T, seed uint64) *world {
	w := newWorld(t, 24, stripes(1), seed)
	for _, r := range w.relays {
		r.Region = "home"
	}
	w.list()
	w.handOff().add(24)
	for _, r := range w.relays[24:] {
		r.Region, r.Free, r.Uplink = "away", 0, r.Uplink/50
	}
	w.list()
	w.appoint()
	return w
}

func TestKeepersSpreadWhatTheSenderLeftInOneRegionOnceThereIsRoom(t *testing.T) {
	w := inOneRegion(t, 1)
	w.exact()
	for _, r := range w.relays {
		r.Free = r.Capacity
	}
	w.list()
	w.run(time.Hour)
	for lot := range w.g.Lots() {
		if n := w.outside(lot); n != 1 {
			t.Errorf("lot %d has %d copies elsewhere", lot, n)
		}
	}
}
