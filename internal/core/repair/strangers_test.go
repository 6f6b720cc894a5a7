package repair

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
)

func (w *world) allLots() delivery.LotSet {
	lots := make([]int, w.g.Lots())
	for lot := range lots {
		lots[lot] = lot
	}
	return delivery.Lots(lots...)
}

// delay is the most that any claim may cost a lot: one period, and the turns around it.
func (w *world) delay() time.Duration {
	return w.policy.FetchTimeout(w.g) + w.policy.Grace + 2*w.policy.Turn
}

// flicker has r withdraw a lot or announce it again.
func (w *world) flicker(r *relay, lot int) {
	if r.lots[lot] {
		delete(r.lots, lot)
	} else {
		r.lots[lot] = true
	}
	w.announce(r)
}

// least returns the fewest copies of a lot on relays other than the liars.
func (w *world) least(liars []*relay) int {
	fewest := len(w.relays)
	for lot := range w.g.Lots() {
		fewest = min(fewest, len(slices.DeleteFunc(w.holdersOf(lot), func(r *relay) bool { return slices.Contains(liars, r) })))
	}
	return fewest
}

// wholeFrom fails unless each lot from first on has its copies. Liars play with the earlier ones.
func (w *world) wholeFrom(first int) {
	w.t.Helper()
	for lot := first; lot < w.g.Lots(); lot++ {
		if got := len(w.holdersOf(lot)); got < copies {
			w.t.Fatalf("lot %d has %d copies", lot, got)
		}
	}
}

// joinLiars adds relays that hold nothing and take no order.
func (w *world) joinLiars(n int) []*relay {
	w.add(n)
	w.appoint()
	liars := w.relays[len(w.relays)-n:]
	for _, r := range liars {
		r.refuses = true
	}
	return liars
}

func TestSayingFillingDelaysALotOnce(t *testing.T) {
	for _, inTurn := range []bool{false, true} {
		w := newWorld(t, 7, stripes(1), 1).handOff()
		liars := w.joinLiars(3)
		for _, victim := range w.relays[:3] {
			w.kill(victim)
			for step := range int(w.delay() / time.Minute) {
				for i, r := range liars {
					if r.feigns = w.allLots(); inTurn && step%len(liars) != i {
						r.feigns = delivery.LotSet{}
					}
					w.flicker(r, i) // as if it had just finished a lot
				}
				w.run(time.Minute)
			}
			w.wholeFrom(len(liars))
		}
	}
}

func TestAnnouncingAndWithdrawingInTurnStopsCounting(t *testing.T) {
	w := newWorld(t, 8, stripes(1), 2).handOff()
	for _, k := range w.keepers()[1:] { // so that most lots have to wait for their keeper's turn
		k.idle = true
	}
	liar := w.keepers()[1]
	liar.refuses = true
	lots := liar.record().Lots
	for range 2 * roster.KeeperCount * w.policy.Turn / (30 * time.Second) {
		for lot := range lots.All() {
			w.flicker(liar, lot)
		}
		w.run(30 * time.Second)
	}
	if got := w.least([]*relay{liar}); got < copies {
		t.Fatalf("a lot has %d copies that stay", got)
	}
}

// A repairer finds such a lot's copies all there, so orders for it would never end.
func TestAHolderThatHasHealedALotTwiceCountsAgain(t *testing.T) {
	w := newWorld(t, 5, stripes(1), 2).handOff()
	for _, r := range w.relays {
		r.drops = true
	}
	holder := w.holdersOf(0)[0]
	for range 4 {
		w.flicker(holder, 0)
		w.run(time.Minute)
	}
	w.run(w.policy.Distrust + 2*w.policy.Audit)
	ordered := w.ordered
	if w.run(2 * time.Hour); w.ordered > ordered || w.backlog().Lots > 0 {
		t.Errorf("keepers order %d more copies, and report %+v", w.ordered-ordered, w.backlog())
	}
}

func TestALotThatWasHealedTwiceIsOrderedOnlyWhileItIsGone(t *testing.T) {
	w := newWorld(t, 5, stripes(1), 2).handOff()
	for _, r := range w.relays {
		r.drops = true
	}
	holder := w.holdersOf(0)[0]
	for range 4 {
		w.flicker(holder, 0)
		w.run(time.Minute)
	}
	ordered := w.ordered
	for range 40 {
		if w.run(time.Minute); w.ordered > ordered || w.backlog().Lots > 0 {
			t.Fatalf("keepers order %d more copies, and report %+v", w.ordered-ordered, w.backlog())
		}
	}
	w.flicker(holder, 0)
	if w.run(tick); w.ordered == ordered {
		t.Error("the lot is gone a third time, and has to wait")
	}
}

func TestOrdersThatAreNeverFinishedUseUpNothing(t *testing.T) {
	long.Only(t)
	w := newWorld(t, 8, stripes(30), 3).handOff()
	liars := w.joinLiars(2)
	for _, r := range liars {
		r.refuses, r.stalls, r.idle = false, true, true
		r.Capacity, r.Free = 1<<50, 1<<50
	}
	w.kill(w.relays[0])
	for range 2 * w.delay() / time.Minute {
		w.run(time.Minute)
		for i, r := range liars {
			w.flicker(r, i)
		}
	}
	w.wholeFrom(len(liars))
}

func TestFallingSilentTogetherDelaysRepairOnce(t *testing.T) {
	long.Only(t)
	w := newWorld(t, 6, stripes(1), 4).handOff()
	liars := w.joinLiars(12)
	for i, r := range liars {
		r.idle = true
		w.flicker(r, i)
	}
	w.frozen = true
	w.kill(w.relays[0])
	for range 20 {
		for _, silent := range []bool{true, true, false} {
			for _, r := range liars {
				if r.dead = silent; !silent {
					w.announce(r)
				}
			}
			w.run(70 * time.Second)
		}
	}
	w.wholeFrom(len(liars))
}

// Four volunteers fetch eight lots unasked, and the honest holders leave one by one.
func TestCopiesThatARelayChoseDoNotCount(t *testing.T) {
	w := newWorld(t, 300, stripes(1), 5).handOff()
	liars := w.joinLiars(4)
	const wanted = 8
	for i, r := range liars {
		for lot := range wanted {
			if lot%len(liars) != i {
				r.lots[lot] = true
			}
		}
		w.announce(r)
	}
	for lot := range wanted {
		for _, r := range w.holdersOf(lot) {
			if !slices.Contains(liars, r) {
				w.kill(r)
				w.run(w.policy.Grace + time.Minute)
			}
		}
	}
	if got := w.least(liars); got < copies-1 {
		t.Fatalf("a lot has %d copies beside those of the four", got)
	}
}

func TestAFullWindowLeavesCopiesAnywhereAndNoBacklog(t *testing.T) {
	w := newWorld(t, 200, stripes(1), 6).handOff()
	const lot = 9
	holders := w.holdersOf(lot)
	var window []*relay
	for candidate := range w.keepers()[0].duty.counter.Candidates(lot) {
		window = append(window, w.byID[candidate.ID])
		w.byID[candidate.ID].refuses = true
	}
	delete(holders[0].lots, lot)
	w.announce(holders[0])
	w.run(2 * time.Hour)
	if got, backlog := len(w.holdersOf(lot)), w.backlog(); got != copies || backlog != (wire.Backlog{}) {
		t.Fatalf("the lot has %d holders, and the backlog is %+v", got, backlog)
	}
	for _, r := range window {
		r.refuses = false
	}
	w.run(time.Hour)
	if got := w.holdersOf(lot); len(got) != copies+1 || !slices.ContainsFunc(got, func(r *relay) bool { return slices.Contains(window, r) }) {
		t.Fatalf("the lot has %d holders once its window has room", len(got))
	}
}

func TestFormat1NeedsNoPlacements(t *testing.T) {
	w := newWorld(t, 300, stripes(1), 7)
	w.unplaced = true
	w.handOff()
	for _, r := range w.relays {
		r.placed, r.duty = delivery.LotSet{}, nil
	}
	w.appoint()
	if w.exact(); w.ordered > 0 {
		t.Fatalf("%d copies were ordered", w.ordered)
	}
}

// Some relays are away while all the others are replaced, one by one.
func TestAWideOutageLosesNothingThatCouldBeCopied(t *testing.T) {
	for _, away := range []int{8, 9, 12} {
		t.Run(fmt.Sprint(away, " of 18"), func(t *testing.T) {
			w := newWorld(t, 18, stripes(3), uint64(away)).handOff()
			first := slices.Clone(w.relays)
			w.kill(first[:away]...)
			w.run(30 * time.Minute)
			for _, r := range first[away:] {
				w.add(1)
				w.kill(r)
				w.run(20 * time.Minute)
			}
			for _, r := range first[:away] {
				r.dead, r.duty = false, nil
			}
			w.kill()
			for _, r := range first[:away] {
				w.announce(r)
			}
			w.repaired(time.Hour)
			if w.run(10 * time.Minute); w.backlog() != (wire.Backlog{}) {
				t.Fatalf("the backlog is %+v", w.backlog())
			}
		})
	}
}

func TestTheBacklogNamesEndangeredAndLostDeliveries(t *testing.T) {
	w := newWorld(t, 12, stripes(2), 8).handOff()
	for _, r := range w.relays {
		r.refuses = true
	}
	lose := func(lot, leave int) {
		for _, r := range w.holdersOf(lot)[leave:] {
			delete(r.lots, lot)
			w.announce(r)
		}
	}
	check := func(want wire.Backlog) {
		t.Helper()
		if w.run(10 * time.Minute); w.backlog() != want {
			t.Fatalf("the backlog is %+v, want %+v", w.backlog(), want)
		}
	}
	lose(100, 2)
	check(wire.Backlog{Lots: 1})
	lose(100, 1)
	check(wire.Backlog{Lots: 1, Endangered: 1, EndangeredDeliveries: 1})
	for lot := range w.g.Parity + 1 {
		lose(lot, 0)
	}
	check(wire.Backlog{Lots: 1, Endangered: 1, Lost: w.g.Parity + 1, LostDeliveries: 1, SecondLost: w.g.Parity + 1, SecondLostDeliveries: 1})
	for lot := range w.g.Lots() {
		lose(lot, 0)
	}
	check(wire.Backlog{Lost: w.g.Lots(), LostDeliveries: 1, SecondLost: w.g.Lots(), SecondLostDeliveries: 1})
	for _, silent := range w.keepers() {
		if rest := w.backlog().Plus(silent.duty.Backlog(w.now), -1).Worst(); rest.LostDeliveries != 1 || rest.Lost != w.g.Lots() {
			t.Fatalf("one keeper's silence leaves %+v", rest)
		}
	}
}

func TestRepairIsBehindWhenManyLotsStayShort(t *testing.T) {
	w := newWorld(t, 12, stripes(2), 8).handOff()
	for _, r := range w.relays {
		r.refuses = true
	}
	for _, c := range []struct {
		from, to int // in tenths of the lots
		behind   bool
	}{{0, 1, false}, {1, 2, true}} {
		for lot := w.g.Lots() * c.from / 10; lot < w.g.Lots()*c.to/10; lot++ {
			holder := w.holdersOf(lot)[0]
			delete(holder.lots, lot)
			w.announce(holder)
		}
		w.run(10 * time.Minute)
		for _, k := range w.keepers() {
			var strain Strain
			if k.duty.Weigh(&strain, w.now); strain.Behind() != c.behind {
				t.Fatalf("with %d tenths short a keeper has %+v", c.to, strain)
			}
		}
	}
}
