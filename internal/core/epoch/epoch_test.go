package epoch_test

import (
	"flag"
	"maps"
	"slices"
	"testing"

	"baton/internal/core/epoch"
	"baton/internal/lab/kit/long"
)

var large = flag.Bool("large", false, "also explore the changes that take minutes")

var four, five, seven = epoch.Size{Nodes: 4, Faulty: 1}, epoch.Size{Nodes: 5, Faulty: 1}, epoch.Size{Nodes: 7, Faulty: 2}

// Changes of five nodes, with a liar in each epoch. They are rescues, in which a node may also hear more than the fewest.
var (
	replaceOne = change{sizes: [2]epoch.Size{five, five}, liars: [2]int{1, 1}, stay: 3, hasty: true, rescue: true}
	replaceAll = change{sizes: [2]epoch.Size{five, five}, liars: [2]int{1, 1}, hasty: true, rescue: true}
)

func ofFour(c *change)  { c.sizes = [2]epoch.Size{four, four} }
func lapses(c *change)  { c.lapses = true }
func claims(c *change)  { c.claims = true }
func oldDisk(c *change) { c.oldDisk = true }
func patient(c *change) { c.hasty = false }
func usual(c *change)   { c.rescue = false }
func noLiars(c *change) { c.liars = [2]int{} }

func (c change) with(edits ...func(*change)) change {
	for _, edit := range edits {
		edit(&c)
	}
	return c
}

func never(findings) bool { return false }

func TestNoChangeOfEpochBreaksAPromise(t *testing.T) {
	changes := map[string]change{
		"one replaced":                 replaceOne,
		"all replaced":                 replaceAll,
		"the liar replaced by another": {sizes: replaceOne.sizes, liars: replaceOne.liars, stay: 4, hasty: true, rescue: true},
		"two claims":                   replaceOne.with(claims),
		"all that is wanted":           replaceOne.with(patient),
		"lapses":                       replaceAll.with(ofFour, lapses),
		"an old disk and a liar":       replaceAll.with(oldDisk, usual),
		"an old disk":                  replaceAll.with(ofFour, oldDisk, noLiars),
	}
	if *large {
		maps.Copy(changes, map[string]change{
			"five to seven":          {sizes: [2]epoch.Size{five, seven}, liars: [2]int{1, 2}, stay: 4, hasty: true, rescue: true},
			"seven to five":          {sizes: [2]epoch.Size{seven, five}, liars: [2]int{2, 1}, stay: 4, hasty: true, rescue: true},
			"one of seven":           {sizes: [2]epoch.Size{seven, seven}, liars: [2]int{2, 2}, stay: 4},
			"lapses among five":      replaceAll.with(lapses),
			"an old disk among five": replaceAll.with(oldDisk, noLiars),
		})
	}
	for name, c := range changes {
		t.Run(name, func(t *testing.T) {
			if name != "all replaced" {
				long.Only(t)
			}
			found := explore(c, productRules(), never)
			t.Logf("%+v", found)
			if found.promisedLater == 0 || found.releasedLater == 0 {
				t.Error("the second epoch never reaches one side of the race")
			}
			if found.unsafe(c.lapses) || (!c.hasty || !c.claims) && found.frozen > 0 {
				t.Error("a rule is broken")
			}
		})
	}
}

func TestModelCatchesPlantedMistakes(t *testing.T) {
	fewer := func(need func(epoch.Size) epoch.Need) func(epoch.Size) epoch.Need {
		return func(s epoch.Size) epoch.Need { return epoch.Need{Least: need(s).Least - 1} }
	}
	fewerClosed := func(s epoch.Size, rescue bool) epoch.Need { return epoch.Need{Least: s.Handover(rescue).Least - 1} }
	mostSay := func(s epoch.Size, pledged, _ int) bool { return pledged > s.Faulty }
	mostPledge := func(s epoch.Size, e epoch.Ending) bool { return mostSay(s, e.Pledged, e.Asked) }
	noPreVote := func(s epoch.Size, e epoch.Ending) bool { return s.MayHaveQuorum(e.Pledged, e.Asked) }
	for name, c := range map[string]struct {
		change
		plant func(*rules)
	}{
		"one closed state fewer":           {replaceAll, func(r *rules) { r.handover = fewerClosed }},
		"one peer fewer for a latecomer":   {replaceAll, func(r *rules) { r.latecomer = fewer(r.latecomer) }},
		"open states count as closed":      {replaceAll, func(r *rules) { r.onlyFromMute = false }},
		"a closer still acknowledges":      {replaceAll, func(r *rules) { r.closedIsMute = false }},
		"a crash undoes a closing":         {replaceAll.with(ofFour), func(r *rules) { r.closingIsSafe = false }},
		"open promises stay behind":        {replaceAll, func(r *rules) { r.handsOverOpen = false }},
		"release votes bind only from f+1": {replaceAll, func(r *rules) { r.releases = mostPledge }},
		"no vote is ever forgotten":        {replaceAll.with(oldDisk, patient), func(r *rules) { r.releases = noPreVote }},
		"claims bind only from f+1":        {replaceAll.with(claims), func(r *rules) { r.binds = mostSay }},
		"a latecomer believes only f+1":    {replaceAll, func(r *rules) { r.releasesLate = mostPledge }},
		"an inherited release is not late": {replaceAll.with(ofFour, lapses), func(r *rules) { r.lateIfBound = false }},
		"votes of two epochs combine":      {replaceAll, func(r *rules) { r.votesCombine = true }},
	} {
		t.Run(name, func(t *testing.T) {
			r := productRules()
			c.plant(&r)
			found := explore(c.change, r, func(f findings) bool { return f.unsafe(c.lapses) })
			if t.Logf("%+v", found); !found.unsafe(c.lapses) {
				t.Error("the model finds nothing")
			}
		})
	}
}

// This marks a stated limit. In a rescue with two nodes of five out of reach, a liar and a node on an old disk
// can hide a write or a release. The next epoch then has the word of one sound node, which was left out of that quorum.
func TestModelFindsTheLimit(t *testing.T) {
	long.Only(t)
	found := explore(replaceAll.with(oldDisk), productRules(), func(f findings) bool { return f.forgotten > 0 && f.promiseBroken > 0 })
	if t.Logf("%+v", found); found.forgotten == 0 || found.promiseBroken == 0 {
		t.Error("the limit is not where the documents say")
	}
}

// Were any closer's vote to release enough, one liar could stop every upload and every edit.
func TestModelCatchesALiarThatFreezesDeliveries(t *testing.T) {
	r := productRules()
	r.releases = func(_ epoch.Size, e epoch.Ending) bool { return e.Pledged > 0 }
	if explore(replaceAll.with(patient), r, func(f findings) bool { return f.frozen > 0 }).frozen == 0 {
		t.Error("the model finds nothing")
	}
}

func sizes(yield func(epoch.Size) bool) {
	for nodes := 1; nodes <= 32; nodes++ {
		for faulty := 0; 3*faulty < nodes; faulty++ {
			if !yield(epoch.Size{Nodes: nodes, Faulty: faulty}) {
				return
			}
		}
	}
}

// forks reports whether honest nodes can split so that, with the liars, two drafts both have their closers.
func forks(s epoch.Size, first, second int) bool {
	for forFirst := range s.Nodes - s.Faulty + 1 {
		if forFirst+s.Faulty >= first && s.Nodes-forFirst >= second {
			return true
		}
	}
	return false
}

func TestNoTwoDraftsBothCount(t *testing.T) {
	for s := range sizes {
		if forks(s, s.Closers(false), s.Closers(true)) || forks(s, s.Closers(true), s.Closers(true)) || s.Closers(true) > s.Nodes-s.Faulty {
			t.Errorf("%+v forks, or needs its liars", s)
		}
	}
	if !forks(five, five.Closers(false), five.Closers(false)) {
		t.Error("a rival needs no more closers than a first draft")
	}
}

func TestNodesStartWithoutTheFaultyOnes(t *testing.T) {
	for s := range sizes {
		if up := s.Nodes - s.Faulty; s.CatchUp().Least >= up || s.Handover(true).Least > up {
			t.Errorf("%+v: %+v, %+v", s, s.CatchUp(), s.Handover(true))
		}
	}
}

func TestAChangeWaitsForOneNodeMoreThanARescue(t *testing.T) {
	for size, want := range map[epoch.Size][2]int{{Nodes: 1}: {1, 1}, {Nodes: 3}: {2, 2}, four: {3, 3}, five: {4, 3}, seven: {6, 5}} {
		if got := [2]int{size.Handover(false).Least, size.Handover(true).Least}; got != want {
			t.Errorf("%+v waits for %v nodes, want %v", size, got, want)
		}
	}
}

// A statement is first stored at time 1, and by the others at 1 to 3. The liar of each
// epoch timestamps 0 or 4, and any timestamp may be missing.
func TestStampsOfTwoEpochsGiveATrueTime(t *testing.T) {
	var epochs [][]int64
	var choose func(timestamps []int64, node int)
	choose = func(timestamps []int64, node int) {
		if node == five.Nodes {
			epochs = append(epochs, timestamps)
			return
		}
		times := []int64{1, 2, 3}
		if node == 0 {
			times = []int64{0, 4}
		}
		choose(timestamps, node+1)
		for _, at := range times {
			choose(append(slices.Clip(timestamps), at), node+1)
		}
	}
	choose(nil, 0)
	falseIfCombined := false
	for _, timestamps := range epochs {
		at, dated := five.Date(timestamps)
		if dated && (at < 1 || at > 3) {
			t.Fatalf("%v gives %d", timestamps, at)
		}
		if earlier, was := five.Date(timestamps[:max(len(timestamps)-1, 0)]); was && at > earlier {
			t.Fatalf("the last of %v moves the time from %d to %d", timestamps, earlier, at)
		}
		combined, dated := five.Date(append(timestamps, 0))
		falseIfCombined = falseIfCombined || dated && combined < 1
	}
	if !falseIfCombined {
		t.Error("the stamps of two epochs could be counted together")
	}
}
