package share_test

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/core/share"
)

const (
	capacity, bandwidth = 900e9, 12.5e6
	lotBytes            = 256 << 20
)

var start = time.Unix(1e9, 0)

func repairBy(name string) *share.Repair {
	return &share.Repair{By: share.Volunteer(name), Bytes: lotBytes, Fetch: lotBytes}
}

// Each way to abuse orders says after how long a repair ends, and how.
var abuses = map[string]struct {
	lasts   time.Duration
	outcome share.Outcome
}{
	"needless":            {time.Second, share.Outcome{}},
	"stalled":             {24 * time.Hour, share.Outcome{}},
	"failing after a bit": {2 * time.Minute, share.Outcome{}},
	"failing rebuilds":    {time.Minute, share.Outcome{Read: 750e6}},
}

func flood(o *share.Orders, now time.Time) {
	for n := range hostile {
		for taken := true; taken; {
			m := repairBy(fmt.Sprint(n))
			m.Endangered = true
			taken = o.Take(m, capacity/20, now)
		}
	}
}

// Twenty volunteers order all that a relay will take, for two hours. An honest one
// wants a routine copy every ten minutes, once they have shown what they are.
func TestAbusedOrdersLeaveAnHonestVolunteerItsMends(t *testing.T) {
	for name, abuse := range abuses {
		o, ends := share.NewOrders(capacity, bandwidth, time.Hour), map[*share.Repair]time.Time{}
		var running []*share.Repair
		for second := range 7200 {
			now := start.Add(time.Duration(second) * time.Second)
			flood(o, now)
			var honest *share.Repair
			if second >= 1200 && second%600 == 0 {
				if honest = repairBy("honest"); !o.Take(honest, capacity/20, now) {
					t.Fatalf("%s: refused at second %d", name, second)
				}
			}
			for m := o.Start(now); m != nil; m = o.Start(now) {
				if m == honest {
					o.End(m, share.Outcome{Stored: true}, now)
					honest = nil
				} else {
					running, ends[m] = append(running, m), now.Add(abuse.lasts)
				}
			}
			if honest != nil {
				t.Fatalf("%s: the honest mend has to wait at second %d", name, second)
			}
			for len(running) > 0 && !now.Before(ends[running[0]]) {
				o.End(running[0], abuse.outcome, now)
				running = running[1:]
			}
		}
	}
}

// run has one volunteer order lots, one at a time and in no time, until it is refused.
func run(o *share.Orders, by string, outcome share.Outcome, now time.Time) (taken int) {
	for m := repairBy(by); o.Take(m, capacity, now); m = repairBy(by) {
		o.End(o.Start(now), outcome, now)
		taken++
	}
	return taken
}

func TestTheBudgetPaysOnlyForLotsThatAreStored(t *testing.T) {
	const budget = int(capacity) / 4 / lotBytes
	o := share.NewOrders(capacity, bandwidth, time.Hour)
	if needless := run(o, "nag", share.Outcome{}, start); needless != 256 {
		t.Errorf("%d needless orders were taken", needless)
	}
	if rebuilds := run(o, "builder", share.Outcome{Read: 64 * lotBytes}, start); rebuilds != 1 {
		t.Errorf("%d rebuilds were taken that read a stripe for nothing", rebuilds)
	}
	stored := run(o, "first", share.Outcome{Stored: true}, start)
	if stored != budget*3/4 {
		t.Errorf("one volunteer got %d of the budget's %d lots", stored, budget)
	}
	for n := range 100 {
		got := run(o, fmt.Sprint(n), share.Outcome{Stored: true}, start)
		if stored += got; got == 0 && n <= hostile {
			t.Errorf("volunteer %d got none", n)
		}
	}
	if stored != budget {
		t.Errorf("%d lots were stored, of %d", stored, budget)
	}
	if later := start.Add(time.Hour); run(o, "nag", share.Outcome{Stored: true}, later) != budget*3/4 {
		t.Error("an hour did not settle all")
	}
}

func TestASlowLinkSendsRoutineOrdersElsewhere(t *testing.T) {
	o := share.NewOrders(capacity, bandwidth, time.Hour)
	for n := 0; o.Take(repairBy(fmt.Sprint(n)), capacity, start); n++ {
	}
	if queued := o.TimeFor(int64(o.Len()) * lotBytes); queued < 2*time.Minute || queued > 3*time.Minute {
		t.Errorf("the queue is %s long", queued)
	}
	routine, endangered := repairBy("0"), repairBy("0")
	if endangered.Endangered = true; o.Take(routine, capacity, start) || !o.Take(endangered, capacity, start) {
		t.Fatal("want only the endangered lot taken")
	}
	for m := o.Start(start); m != endangered; m = o.Start(start) {
		if m.By == endangered.By {
			t.Fatal("a volunteer's routine mend went before its endangered one")
		}
	}
}

func TestALastCopyWaitsForNoRebuildAndNoRoutineCopy(t *testing.T) {
	o := share.NewOrders(capacity, 10*bandwidth, time.Hour)
	for o.Take(repairBy("keeper"), capacity, start) {
	}
	for o.Start(start) != nil {
	}
	rebuild, last := repairBy("keeper"), repairBy("keeper")
	rebuild.TurnToRebuild(64)
	last.Endangered = true
	for _, m := range []*share.Repair{rebuild, last} {
		if !o.Take(m, capacity, start) || o.Start(start) != m {
			t.Errorf("a mend of precedence %d waits behind %d others", m.Precedence(), o.Len())
		}
	}
	if last.TurnToRebuild(64); last.Recount(1, 1, 3) || last.Precedence() != share.Rebuild {
		t.Error("a copy keeps its urgency as a rebuild")
	}
}

// Copies turn into rebuilds when their last holder leaves, however many the relay has already.
func TestRebuildsTakeNoSlotFromLastCopies(t *testing.T) {
	o := share.NewOrders(capacity, 10*bandwidth, time.Hour)
	for range 40 {
		m := repairBy("keeper")
		if m.Endangered = true; !o.Take(m, capacity, start) || o.Start(start) != m {
			t.Fatalf("a last copy waits behind %d rebuilds", o.Len()-1)
		}
		m.TurnToRebuild(64)
	}
}
