package download_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/wire"
	"baton/internal/engine/download"
	"baton/internal/engine/tuning"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/seeded/world"
)

// The tests run on a modelled clock, so their times are exact on any machine.

const near = 20 * time.Millisecond

func small(t *testing.T, relays int) *rig { return newRig(t, shape(64<<10, 8, 2, 12, 6), relays, near) }

func planned(t testing.TB, bytes int64) geometry.Geometry {
	t.Helper()
	g, err := geometry.Plan(100, bytes)
	if err != nil {
		t.Fatal(err)
	}
	return g
}

func always(int, int) bool { return true }

func (e ending) mustSucceed(t *testing.T, within time.Duration, waste float64) {
	t.Helper()
	t.Logf("took %s, with %.3f wasted", e.took, e.waste)
	if e.err != nil || e.took > within || e.waste > waste {
		t.Fatalf("got error %v after %s with %.3f wasted; want none within %s and %.3f", e.err, e.took, e.waste, within, waste)
	}
}

func mustSay(t *testing.T, text string, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			t.Errorf("%q lacks %q", text, phrase)
		}
	}
}

func TestHealthyRelaysSendEachByteOnce(t *testing.T) {
	r := small(t, 8)
	r.fetch(time.Minute).butForRaces().mustSucceed(t, time.Second, 0)
	if want := []string{"Prepare", "Collect", "Commit", "Sign"}; !slices.Equal(r.steps, want) || r.searches != [...]int{1, 0, 0} {
		t.Errorf("the steps were %v, and the searches %v", r.steps, r.searches)
	}
}

func TestARefusedDestinationCostsNoBulkAndCollectsNothing(t *testing.T) {
	r := newRig(t, planned(t, 10e9), 100, near)
	r.refuse = errors.New("no room")
	if end := r.fetch(time.Minute); !errors.Is(end.err, r.refuse) || len(r.steps) != 1 || r.user.DataIn > tuning.EarlyBytes {
		t.Errorf("got %v after %v and %d bytes", end.err, r.steps, r.user.DataIn)
	}
}

func TestPaddingIsNotFetched(t *testing.T) {
	g := shape(1<<20, 8, 2, 1, 1)
	g.ListingBytes, g.ContentBytes = 100, 2<<20+100
	r := newRig(t, g, 8, near)
	if end := r.fetch(time.Minute); end.err != nil || r.user.DataIn > g.ContentBytes+1<<18 {
		t.Errorf("got %v after %d bytes", end.err, r.user.DataIn)
	}
}

func TestTwoBadHoldersCostLittle(t *testing.T) {
	faults := map[string]func(*relay){
		"frozen":        func(m *relay) { m.Freeze() },
		"dead":          func(m *relay) { m.Kill() },
		"trickling":     func(m *relay) { m.crawl = always },
		"garbling":      func(m *relay) { m.garble = always },
		"empty":         func(m *relay) { m.refusal = wire.Unknown },
		"busy":          func(m *relay) { m.refusal = wire.Busy },
		"false release": func(m *relay) { m.refusal = wire.Released },
		"false hashes":  func(m *relay) { m.hashes = func(lot int) []digest.Hash { return hashesOf(m.g, lot+1) } },
		"no hashes":     func(m *relay) { m.hashes = func(int) []digest.Hash { return nil } },
	}
	for name, spoil := range faults {
		t.Run(name, func(t *testing.T) {
			r := small(t, 8)
			spoil(r.relays[0])
			spoil(r.relays[1])
			r.fetch(time.Minute).mustSucceed(t, 2*time.Second, 0.3)
		})
	}
}

func TestALiarIsShunnedAndAudited(t *testing.T) {
	r := newRig(t, shape(16<<10, 8, 2, 200, 50), 8, near)
	liar := r.relays[0]
	liar.garble = always
	r.fetch(time.Minute).mustSucceed(t, 3*time.Second, 0.02)
	if liar.audits == 0 || r.warnings != 1 {
		t.Errorf("the liar got %d audits, and the user %d warnings", liar.audits, r.warnings)
	}
}

func TestEveryHolderHasSomeDamage(t *testing.T) {
	r := small(t, 3)
	for i, m := range r.relays {
		m.garble = func(lot, row int) bool { return (lot+row)%3 != i }
	}
	r.fetch(time.Minute).mustSucceed(t, 3*time.Second, 2)
}

// lastPiece gives the last piece a holder that trickles and one that lies, and
// takes away the parity that would stand in for it.
func lastPiece(r *rig) (lot int, healthy *relay) {
	lot, row := r.g.Locate(r.g.Pieces() - 1)
	last := func(l, at int) bool { return l == lot && at == row }
	r.holders[lot][0].crawl, r.holders[lot][1].garble = last, last
	for column := r.g.Data; column < r.g.Width(); column++ {
		r.holders[r.g.Lot(r.g.Stripe(lot), column)] = nil
	}
	return lot, r.holders[lot][2]
}

func TestTheLastPieceComesFromTheHealthyHolder(t *testing.T) {
	r := small(t, 8)
	_, healthy := lastPiece(r)
	healthy.Scale(0.1)
	r.fetch(time.Minute).mustSucceed(t, 3*time.Second, 0.1)
}

// onePiece returns a rig in which piece 1 has 1 MiB, and no parity.
func onePiece(t *testing.T) (r *rig, holders []*relay) {
	r = newRig(t, shape(1<<20, 2, 1, 1, 1), 3, near)
	r.holders[2] = nil
	return r, r.holders[1]
}

func TestASecondHolderSendsOnlyTheRest(t *testing.T) {
	for frozen := range 3 {
		r, holders := onePiece(t)
		r.setLine(8*mbit, 0)
		r.After(time.Second, holders[frozen].Freeze)
		r.fetch(time.Minute, 1).butForRaces().mustSucceed(t, 2*time.Second, 0.01)
	}
}

func TestNobodyIsBlamedForBytesOfTwoHolders(t *testing.T) {
	r, holders := onePiece(t)
	r.setLine(8*mbit, 0)
	holders[0].garble, r.holders[1] = always, holders[:2]
	r.After(time.Second, holders[0].Freeze)
	r.fetch(time.Minute, 1).butForRaces().mustSucceed(t, 4*time.Second, 1.01)
	if r.warnings > 0 {
		t.Errorf("%d warnings", r.warnings)
	}
}

// On a starved machine every holder looks late.
func TestTheOnlyGoodHolderIsUsedWhenItWakes(t *testing.T) {
	for good := range 3 {
		for wakes := time.Second; wakes < 10*time.Second; wakes += 2 * time.Second {
			t.Run(fmt.Sprint(good, wakes), func(t *testing.T) {
				r, holders := onePiece(t)
				holders[good].Freeze()
				holders[(good+1)%3].crawl, holders[(good+2)%3].crawl = always, always
				r.After(wakes, holders[good].Thaw)
				r.fetch(time.Minute, 1).mustSucceed(t, wakes+time.Second, 0.01)
			})
		}
	}
}

func TestAWideSearchFindsHoldersThatKeepersHide(t *testing.T) {
	r := small(t, 8)
	for _, m := range r.relays {
		m.hiddenBelow = download.Everyone
	}
	r.fetch(time.Minute).butForRaces().mustSucceed(t, 3*time.Second, 0)
}

// A pause that kept growing would make the last lots wait for 10 s each.
func TestSearchesAreQuickAgainAfterOneHasHelped(t *testing.T) {
	r := newRig(t, shape(64<<10, 8, 2, 2, 1), 8, near)
	for _, m := range r.relays {
		m.Kill()
	}
	replace := func(stripe int) {
		fresh := r.addRelay()
		for column := range r.g.Width() {
			r.holders[r.g.Lot(stripe, column)] = []*relay{fresh}
		}
	}
	r.After(time.Minute, func() { replace(0) })
	var watch func()
	watch = func() {
		if len(r.got) < r.g.Data {
			r.After(10*time.Millisecond, watch)
			return
		}
		r.After(time.Second, func() { replace(1) })
		r.After(4*time.Second, func() { r.Breakf("the second stripe's new holder is not yet found") })
	}
	watch()
	r.fetch(time.Hour).butForRaces().mustSucceed(t, 75*time.Second, 0.01)
}

func TestAResumedRunFetchesWhatIsMissingOrRotten(t *testing.T) {
	r := small(t, 8)
	r.kept = download.Between(1, 70)
	r.rotten.Add(5)
	r.rotten.Add(69)
	r.fetch(time.Minute).mustSucceed(t, time.Second, 1.3) // the early contents are dropped
}

// A kill loses what has arrived and is not written.
func TestLittleWaitsForASlowDisk(t *testing.T) {
	r := newRig(t, shape(1<<20, 16, 2, 6, 6), 8, near)
	r.setLine(1000*mbit, 0)
	r.writeTime = time.Minute
	r.After(50*time.Second, func() {
		if r.user.DataIn > 56<<20 {
			t.Errorf("%d bytes wait for the disk", r.user.DataIn)
		}
	})
	r.fetch(time.Hour, slices.Collect(func(yield func(int) bool) {
		for index := 1; index < r.g.Pieces() && yield(index); index++ {
		}
	})...).butForRaces().mustSucceed(t, 4*time.Minute, 0.01)
}

func TestAFarSlowLinkIsNotFlooded(t *testing.T) {
	r := newRig(t, shape(128<<10, 16, 2, 12, 12), 30, 200*time.Millisecond)
	r.setLine(10*mbit*1500/1448, 0)
	r.fetch(time.Hour).mustSucceed(t, 22*time.Second, 0.01)
	if r.user.PeakConns > 100 { // what a small NAT may allow
		t.Errorf("%d connections at once", r.user.PeakConns)
	}
}

func TestAFullOwnLinkCausesNoWaste(t *testing.T) {
	r := newRig(t, shape(256<<10, 16, 2, 12, 6), 12, near)
	r.setLine(8*mbit*1500/1448, 0)
	r.After(20*time.Second, func() { r.user.Scale(0.25) })
	r.fetch(time.Hour).mustSucceed(t, 145*time.Second, 0.01)
}

// A line that takes seconds for a piece keeps what it gets, and shows progress all the while.
func TestSlowLinksKeepWhatTheyGet(t *testing.T) {
	long.Only(t)
	lines := map[string]world.Line{
		"1 Mbit/s":       {Up: mbit, Down: mbit, Queue: 250 * time.Millisecond},
		"2 Mbit/s":       {Up: 2 * mbit, Down: 2 * mbit, Queue: 250 * time.Millisecond},
		"3 Mbit/s":       {Up: 3 * mbit, Down: 3 * mbit, Queue: time.Second},
		"--limit 50kB/s": {Up: 100 * mbit, Down: 100 * mbit, Limit: 50e3},
	}
	for name, line := range lines {
		for _, g := range []geometry.Geometry{planned(t, 20e6), shape(1<<20, 64, 6, 1, 1)} {
			t.Run(fmt.Sprint(name, " ", g.PieceBytes), func(t *testing.T) {
				r := newRig(t, g, 200, 150*time.Millisecond)
				r.user.SetLine(line)
				rate := world.PayloadRate(line.Down)
				if line.Limit > 0 {
					rate = line.Limit
				}
				r.fetch(time.Hour).butForRaces().mustSucceed(t, world.TimeFor(g.ContentBytes, 0.9*rate), 0)
				if beyond := float64(r.user.StreamIn)/float64(g.ContentBytes) - 1; beyond > 0.05 || r.longest > tuning.LongWait || r.user.PeakConns > 100 {
					t.Errorf("%.3f beyond the package, %s without progress, and %d connections", beyond, r.longest, r.user.PeakConns)
				}
			})
		}
	}
}

// The first holders must not set the pace for those that are far.
func TestOneNearHolderDoesNotHoldBackTheFarOnes(t *testing.T) {
	r := newRig(t, planned(t, 250e6), 200, 200*time.Millisecond)
	r.holders[0][0].SetLine(world.Line{Up: 100 * mbit, Down: 100 * mbit})
	r.fetch(time.Hour).butForRaces().mustSucceed(t, world.TimeFor(r.g.ContentBytes, world.PayloadRate(100*mbit)/1.1), 0)
}

func TestStripesFollowEachOtherWithNoGap(t *testing.T) {
	long.Only(t)
	r := newRig(t, shape(4<<20, 16, 2, 100, 4), 60, 100*time.Millisecond)
	r.setLine(1000*mbit, 0)
	r.fetch(time.Hour).butForRaces().mustSucceed(t, world.TimeFor(r.g.ContentBytes, world.PayloadRate(1000*mbit)/1.05), 0)
}

func TestAFewFilesOfAHugePackageNeedLittleMemory(t *testing.T) {
	long.Only(t)
	r := newRig(t, planned(t, 6e12), 2000, near)
	r.setLine(1000*mbit, 0)
	var only []int
	for index := 1; index < r.g.Pieces(); index += 9001 {
		only = append(only, index)
	}
	r.fetch(time.Hour, only...).butForRaces().mustSucceed(t, 15*time.Second, 0)
	if r.user.PeakMemory > tuning.DownloadBytes {
		t.Errorf("%d bytes of buffers", r.user.PeakMemory)
	}
}

func TestAVeryLowLimitIsNotTakenForAStall(t *testing.T) {
	r := newRig(t, planned(t, 400e3), 8, near)
	r.user.SetLine(world.Line{Up: 100 * mbit, Down: 100 * mbit, Limit: 1500})
	if end := r.fetch(time.Hour); end.err != nil || r.searches[download.Everyone] > 0 {
		t.Errorf("got %v after %v searches", end.err, r.searches)
	}
}
