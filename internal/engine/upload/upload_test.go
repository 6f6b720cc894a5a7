package upload

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/engine/tuning"
)

func (r *rig) wantBeyond(mostPieces, mostCopies int) {
	r.t.Helper()
	if pieces, copies := r.beyond(); pieces > mostPieces || copies > mostCopies {
		r.t.Errorf("%d pieces were put and %d copies reserved beyond the need, not at most %d and %d", pieces, copies, mostPieces, mostCopies)
	}
	for lot := range r.g.Lots() {
		if r.holders(lot) < 3 {
			r.t.Errorf("lot %d has %d holders", lot, r.holders(lot))
		}
	}
}

func TestEachPieceIsPutOnce(t *testing.T) {
	r := newRig(t, 12, 3, 0, 10*time.Second)
	r.ends(11 * time.Second)
	r.wantBeyond(0, 0)
}

func TestRowsThatAHolderKeepsAreFedAndNobodyIsReplaced(t *testing.T) {
	r := newRig(t, 12, 1, 0, 2*time.Second)
	for _, f := range r.fakes {
		f.hoards = true
	}
	r.ends(2 * time.Minute)
	r.wantBeyond(2*r.g.Rows()*r.g.Width(), 0)
}

func TestAHolderThatGetsNoRowsWhichOthersGetIsReplaced(t *testing.T) {
	r := newRig(t, 12, 1, 0, 10*time.Second)
	r.run(100 * time.Millisecond)
	f := r.fakes[slices.IndexFunc(r.fakes, func(f *fake) bool { return len(f.rows) > 0 })]
	f.pullsNothing = true
	lots := len(f.rows)
	r.ends(13 * time.Second)
	if r.wantBeyond(1, lots); len(f.rows) == lots {
		t.Error("it has kept all its lots")
	}
}

func TestInAJamNobodyIsReplaced(t *testing.T) {
	r := newRig(t, 12, 6, 0, time.Minute)
	for _, spread := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 8 * time.Second, 16 * time.Second} {
		r.spread = spread
		r.run(10 * time.Second)
	}
	r.ends(time.Minute)
	r.wantBeyond(r.g.Rows()*r.g.Width()/10, 0)
}

func TestSignedLotsOutlastAReboot(t *testing.T) {
	for away, copied := range map[time.Duration]bool{45 * time.Second: false, 2 * tuning.Reboot: true} {
		r := newRig(t, 3*6+1, 60, 0, 10*time.Minute)
		r.run(2 * time.Minute)
		f := slices.MaxFunc(r.fakes, func(a, b *fake) int { return len(a.rows) - r.signed(a).Len() - len(b.rows) + r.signed(b).Len() })
		lot := slices.Collect(r.signed(f).All())[0]
		r.stop(f)
		r.run(away)
		f.down = false
		if r.ends(10 * time.Minute); (r.holders(lot) > 3) != copied {
			t.Errorf("after %v away its first lot has %d holders", away, r.holders(lot))
		}
	}
}

func TestHoldersTakeTurnsOnFewConnections(t *testing.T) {
	const conns = 12
	r := newRig(t, 40, 4, conns, 30*time.Second)
	r.ends(time.Minute)
	most := conns + r.m.turns() // a holder whose turn begins does not wait for a busy flow to end
	if r.wantBeyond(0, 0); r.mostConns > most || len(r.m.relays) <= most || r.oldestAtFinish > tuning.ReceiptLife {
		t.Errorf("%d holders took %d connections, and a receipt is %v old", len(r.m.relays), r.mostConns, r.oldestAtFinish)
	}
}

func TestAHolderThatDrainsIsUsedAgainOnceItHasStopped(t *testing.T) {
	r := newRig(t, 3, 1, 0, 5*time.Second)
	r.run(time.Second)
	r.fakes[0].Draining = true
	if r.run(time.Minute); r.finished {
		t.Fatal("the upload has counted a holder that is leaving")
	}
	r.fakes[0].Draining = false
	r.ends(5 * time.Second)
	r.wantBeyond(0, 0)
}

func TestAHolderThatARecordNodeDoesNotCountIsReplaced(t *testing.T) {
	r := newRig(t, 8, 1, 0, 5*time.Second)
	r.run(time.Second)
	r.unlisted = [][]identity.ID{{r.m.relays[0].ID}}
	r.ends(15 * time.Second)
	r.wantBeyond(0, r.g.Lots())
}

func TestHoldersThatDifferentRecordNodesMissDoNotTakeEachOthersPlace(t *testing.T) {
	for _, c := range []struct{ relays, missed, nodes int }{{4, 2, 2}, {5, 3, 3}, {5, 4, 2}, {7, 5, 5}, {12, 5, 5}, {30, 10, 5}} {
		t.Run(fmt.Sprintf("%d of %d by %d nodes", c.missed, c.relays, c.nodes), func(t *testing.T) {
			r := newRig(t, c.relays, 4, 0, 5*time.Second)
			r.unlisted, r.spare = make([][]identity.ID, c.nodes), 1
			for i, f := range r.fakes[:c.missed] {
				r.unlisted[i%c.nodes] = append(r.unlisted[i%c.nodes], f.ID)
			}
			r.ends(time.Minute)
			t.Log(r.now.Sub(time.Unix(1e9, 0)))
			if pieces, _ := r.beyond(); pieces > 0 {
				t.Errorf("%d pieces were put again", pieces)
			}
		})
	}
}

// A lot that replaces a damaged one takes no more room, so the roster never shows another free space.
func TestARelayThatHasSignedForItsLotsIsNoLongerChargedForThem(t *testing.T) {
	r := newRig(t, 3, 16, 0, 5*time.Minute)
	for _, f := range r.fakes {
		f.Free = r.g.UploadBytes() / 8
	}
	r.ends(6 * time.Minute)
}

func TestWaitsThatNeverEndDoNotBecomeUsual(t *testing.T) {
	r := newRig(t, 3, 1, 0, time.Second)
	for _, f := range r.fakes {
		f.pullsNothing = true
	}
	if r.run(8 * time.Second); r.m.contact()+r.m.usual+r.m.queued() > time.Second {
		t.Errorf("what is usual has grown to %v", r.m.usual)
	}
	for _, relay := range r.m.relays {
		relay.wait.note(time.Hour, r.now, time.Second)
	}
	if r.m.measure(); r.m.queued() > tuning.LongestQueue || r.m.usual != tuning.LongestQueue {
		t.Errorf("slow holders have raised what is usual to %v, and the queue to %v", r.m.usual, r.m.queued())
	}
}

func TestLongWaitsAreForgottenOnceTheirCauseHasPassed(t *testing.T) {
	r := newRig(t, 3, 1, 0, time.Second)
	for _, f := range r.fakes {
		f.pullsNothing = true
	}
	r.run(time.Second)
	for _, relay := range r.m.relays {
		relay.wait.note(5*time.Second, r.now, 10*time.Second)
	}
	usualAfter := func(d time.Duration) time.Duration {
		r.m.now = r.now.Add(d)
		r.m.measure()
		return r.m.usual
	}
	if during, after := usualAfter(time.Second), usualAfter(20*time.Second); during != 5*time.Second || after != 0 {
		t.Errorf("what is usual is %v, and then %v", during, after)
	}
}

func TestLongWaitsExcuseNoStandstill(t *testing.T) {
	r := newRig(t, 5, 2, 0, 30*time.Second)
	r.spread = 8 * time.Second
	if r.run(25 * time.Second); !r.m.jammed() {
		t.Fatal("the waits are not taken for a jam")
	}
	for _, f := range r.fakes {
		f.hoards = true
	}
	if r.ends(3 * time.Minute); r.longestIdle > tuning.Standstill+2*time.Second {
		t.Errorf("the sender's link is idle for %v", r.longestIdle)
	}
	r.wantBeyond(2*r.g.Rows()*r.g.Width(), 0)
}

func TestNothingIsPutWhileTooFewVolunteersAreWithinReach(t *testing.T) {
	g, err := geometry.Plan(80, 8e6)
	if err != nil {
		t.Fatal(err)
	}
	r := newRigFor(t, g, 40, 0, time.Second)
	for _, f := range r.fakes[4:] {
		f.down = true
	}
	if r.run(20 * time.Second); r.put > 0 || r.m.waiting() == nil {
		t.Errorf("%d pieces were put, and it waits because: %v", r.put, r.m.waiting())
	}
	for _, f := range r.fakes {
		f.down = false
	}
	r.ends(time.Minute)
}

func TestAHolderThatIsDismissedAfterTheRollCallDatesNothing(t *testing.T) {
	r := newRig(t, 12, 1, 0, time.Second)
	r.ends(time.Minute)
	r.m.bar(r.m.published[0].relay, errors.New("it has lied"))
	if lapses := r.m.Lapses(); !lapses.After(r.now) {
		t.Errorf("the others' receipts lapsed %v ago", r.now.Sub(lapses))
	}
}

// The relays elsewhere are so slow that each of their copies gets a spare, and the spares at home would sign first.
func TestSlowHoldersInAnotherRegionAreWaitedFor(t *testing.T) {
	for _, stripes := range []int{1, 8} {
		r := newRig(t, 8, stripes, 0, time.Second, func(i int, f *fake) {
			if f.Region = "home"; i%4 == 1 {
				f.Region, f.Uplink, f.rowTime = "away", f.Uplink/50, time.Second/2
			} else if i%4 == 3 {
				f.Region, f.Free = "away", 0
			}
		})
		r.ends(10 * time.Minute)
		for lot := range r.g.Lots() {
			if !slices.ContainsFunc(r.m.lot(lot).copies, func(h *holding) bool { return h.relay.Region == "away" && r.m.counts(h) }) {
				t.Errorf("of %d stripes, lot %d is handed off with all its copies in one region", stripes, lot)
			}
		}
		if text := r.m.Unborne().Text(); text != "" {
			t.Errorf("it %s", text)
		}
	}
}

func TestARegionThatFinishesNoLotHoldsNoUploadUpAndIsNamed(t *testing.T) {
	r := newRig(t, 24, 1, 0, time.Second, func(i int, f *fake) {
		if f.Region = "home"; i%2 == 1 {
			f.Region, f.proofTime = "away", time.Hour
		}
	})
	if r.ends(5 * time.Minute); !slices.Equal(r.m.Unborne().Regions, []string{"home"}) {
		t.Errorf("the sender is told %+v", r.m.Unborne())
	}
}

// Each row takes the relays elsewhere longer than a standstill, as their declared lines say.
func TestOnlyAPromisedRegionIsWorthAWaitForVerySlowRelays(t *testing.T) {
	for relays, waits := range map[int]bool{6: true, 4: false} {
		r := newRig(t, relays, 1, 0, time.Second, func(i int, f *fake) {
			if f.Region = "home"; i >= 3 {
				f.Region, f.Uplink, f.rowTime, f.pulledAt = "away", 4000, 15*time.Second, time.Unix(1e9, 0)
			}
		})
		r.ends(20 * time.Minute)
		if took := r.now.Sub(r.m.began); r.m.Unborne().Text() != "" || !waits && took > time.Minute {
			t.Errorf("among %d relays it takes %s, and the sender is told %+v", relays, took, r.m.Unborne())
		}
	}
}
