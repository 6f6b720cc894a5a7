package repair

import (
	"maps"
	"slices"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
)

func (w *world) setShortage(s roster.Shortage) {
	w.shortage = s
	w.list()
}

// thin leaves lot with so many of its holders.
func (w *world) thin(lot, holders int) {
	for _, r := range w.holdersOf(lot)[holders:] {
		w.drop(r, lot)
	}
}

func (w *world) copiesOf(lots ...int) (counts []int) {
	for _, lot := range lots {
		counts = append(counts, len(w.holdersOf(lot)))
	}
	return counts
}

func TestWhileRoomIsShortRepairMakesOnlyFirstAndSecondCopies(t *testing.T) {
	for seed, relays := range []int{8, 60} {
		w := newWorld(t, relays, stripes(1), uint64(seed)).handOff()
		w.setShortage(roster.Severe)
		for lot := range 3 {
			w.thin(lot, lot)
		}
		w.run(time.Hour)
		if counts := w.copiesOf(0, 1, 2); !slices.Equal(counts, []int{2, 2, 2}) {
			t.Errorf("among %d relays the lots have %v copies", relays, counts)
		}
		w.setShortage(roster.NoShortage)
		w.repaired(30 * time.Minute)
	}
}

func TestAMildShortageCostsOnlySomeLotsTheirThirdCopy(t *testing.T) {
	w := newWorld(t, 60, stripes(1), 1).handOff()
	w.setShortage(roster.Severe)
	for lot := range int(roster.Severe) {
		w.thin(lot, 2)
	}
	for _, shortage := range []roster.Shortage{roster.Severe, 11, 5} {
		w.setShortage(shortage)
		w.run(time.Hour)
		var lacking roster.Shortage
		for lot := range int(roster.Severe) {
			if len(w.holdersOf(lot)) < copies {
				lacking++
			}
			order := wire.RepairOrder{LotOrder: wire.LotOrder{Lot: lot}}
			order.Peers = append(order.Peers, w.relays[0].Peer(), w.relays[1].Peer())
			if Afforded(w.roster, order) != (len(w.holdersOf(lot)) == copies) {
				t.Errorf("keepers and relays disagree on lot %d", lot)
			}
		}
		if lacking != shortage {
			t.Errorf("%d lots lack a copy, not %d", lacking, shortage)
		}
	}
}

func TestWhileRoomIsShortALostStripeGetsNoThirdCopies(t *testing.T) {
	w := newWorld(t, 12, stripes(1), 1).handOff()
	w.setShortage(roster.Severe)
	for lot := range w.g.Parity + 1 {
		w.thin(lot, 0)
	}
	const lost = 20
	w.thin(lost, 1)
	w.run(time.Hour)
	if n := len(w.holdersOf(lost)); n != 2 {
		t.Errorf("a lot of the lost stripe has %d copies", n)
	}
	w.setShortage(roster.NoShortage)
	w.run(time.Hour)
	if n := len(w.holdersOf(lost)); n != copies {
		t.Errorf("with room for all, the lost stripe's lot has %d copies", n)
	}
}

func TestAStrayKeepsNoLotFromItsSecondCopy(t *testing.T) {
	w := newWorld(t, 60, stripes(1), 1).handOff()
	w.setShortage(roster.Severe)
	counter := w.keepers()[0].duty.counter
	stray := w.relays[slices.IndexFunc(w.relays, func(r *relay) bool { return !r.lots[0] && counter.Stray(0, &r.Relay, delivery.LotSet{}) })]
	w.thin(0, 1)
	stray.lots[0] = true
	w.announce(stray)
	w.run(time.Hour)
	if n := len(w.holdersOf(0)); n != 3 {
		t.Errorf("the lot has %d holders, with the stray", n)
	}
}

func TestWhileRoomIsShortARelayRefusesAThirdCopyWhoeverOrdersIt(t *testing.T) {
	w := newWorld(t, 8, stripes(1), 1)
	w.relays[2].Draining = true
	w.setShortage(roster.Severe)
	order := func(holders ...int) (o wire.RepairOrder) {
		for _, i := range holders {
			o.Peers = append(o.Peers, w.relays[i].Peer())
		}
		return o
	}
	if Afforded(w.roster, order(0, 1)) || !Afforded(w.roster, order(0, 2)) || !Afforded(w.roster.WithShortage(roster.NoShortage), order(0, 1)) {
		t.Error("only a third copy that stays is refused, and only while room is short")
	}
}

func TestAKeeperAsksForRoomOnlyForALotWithOneCopyOrNoneWhileRoomIsShort(t *testing.T) {
	for short, shortage := range map[bool]roster.Shortage{false: roster.NoShortage, true: roster.Severe} {
		w := newWorld(t, 60, stripes(1), 1).handOff()
		for _, r := range w.relays {
			r.Free = 0
		}
		w.setShortage(shortage)
		for lot := range 3 {
			w.thin(lot, lot)
		}
		w.run(time.Hour)
		pleas := make([]int, w.g.Lots())
		for _, o := range w.pleas {
			for _, order := range o.Lots {
				if pleas[order.Lot]++; w.byID[o.Target.ID].lots[order.Lot] {
					t.Errorf("a holder of lot %d is asked for room", order.Lot)
				}
			}
		}
		most := roster.KeeperCount * int(time.Hour/w.policy.Audit)
		if (min(pleas[0], pleas[1]) > 0) != short || slices.Max(pleas[2:]) > 0 || slices.Max(pleas) > most {
			t.Errorf("short of room: %v; the pleas by lot: %v", short, pleas)
		}
	}
}

func TestAShortageLeavesNoStripeToTwoVolunteers(t *testing.T) {
	w := newWorld(t, 4, stripes(1), 1).handOff()
	w.setShortage(roster.Severe)
	for lot := range w.g.Lots() {
		w.thin(lot, 2)
	}
	w.run(2 * time.Hour)
	alone, thirds := map[[2]*relay]int{}, 0
	for lot := range w.g.Lots() {
		if holders := w.holdersOf(lot); len(holders) == 2 {
			alone[[2]*relay(holders)]++
		} else {
			thirds++
		}
	}
	if most := slices.Max(slices.Collect(maps.Values(alone))); most != w.g.Parity {
		t.Errorf("two relays alone hold %d lots of a stripe that can spare %d, and %d lots have a third copy", most, w.g.Parity, thirds)
	}
}

func TestARelayChecksThatALotIsExposed(t *testing.T) {
	w := newWorld(t, 4, stripes(1), 1)
	w.setShortage(roster.Severe)
	pair, stripe := []network.Peer{w.relays[0].Peer(), w.relays[1].Peer()}, make([][]network.Peer, w.g.Width())
	census := Census{Terms: w.terms(), Roster: w.roster, Self: w.relays[2].ID}
	for column := range w.g.Parity + 1 {
		if census.Afforded(stripe) != 2 {
			t.Errorf("a third copy is made although two relays alone hold only %d lots", column)
		}
		stripe[column] = pair
	}
	if census.Afforded(stripe) != 3 || !Afforded(w.roster, wire.RepairOrder{LotOrder: wire.LotOrder{Peers: pair}, Exposed: true}) {
		t.Error("an exposed lot gets no third copy")
	}
}

func TestAShortageStaysAfterANightOrWhileTheNetworkShrinks(t *testing.T) {
	w := newWorld(t, 100, stripes(1), 1)
	for name, c := range map[string]struct {
		volunteers func(hours float64) int
		want       time.Duration
	}{
		"an outage that takes half an hour to show": {func(hours float64) int { return 100 - int(min(hours*70, 35)) }, 12 * time.Hour},
		"three leave each hour":                     {func(hours float64) int { return 80 - int(hours*3) }, 2*time.Hour + 20*time.Minute},
	} {
		policy := NewPolicy(network.DefaultTimers(1))
		var watch ShortageWatch
		var waited time.Duration
		for ; waited < 24*time.Hour; waited += policy.Audit {
			r := roster.New(slices.Clone(w.roster.Relays()[:c.volunteers(waited.Hours())])).WithShortage(roster.Severe)
			if watch.Observe(policy, r, true, policy.Audit); watch.Stays(policy) {
				break
			}
		}
		if watch.Observe(policy, w.roster.WithShortage(roster.Severe), false, policy.Audit); waited != c.want || watch.Stays(policy) {
			t.Errorf("%s: copies make way after %v, want %v and only while the record nodes answer", name, waited, c.want)
		}
	}
}
