package share_test

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/core/share"
)

// renew has volunteer n finish its lot, and order another.
func renew(o *share.Orders, fed map[int]*share.Repair, n int, now time.Time) {
	if fed[n] != nil {
		o.End(fed[n], share.Outcome{Stored: true}, now)
	}
	fed[n] = repairBy(fmt.Sprint(n))
	if fed[n].Endangered = true; !o.Take(fed[n], capacity, now) {
		delete(fed, n)
	}
}

// Twenty volunteers each keep one lot under way, and feed it so that it is never overdue for long.
func TestSlowlyFedOrdersTurnNobodyAway(t *testing.T) {
	for _, lasts := range []int{240, 300, 600} {
		const bandwidth = 3 * bandwidth
		o, fed := share.NewOrders(capacity, bandwidth, time.Hour), map[int]*share.Repair{}
		for second := range 7200 {
			now := start.Add(time.Duration(second) * time.Second)
			for n := range hostile {
				if (second+n*lasts/hostile)%lasts == 0 {
					renew(o, fed, n, now)
				}
			}
			for o.Start(now) != nil {
			}
			o.Pulled(int64(len(fed)*lotBytes/lasts), now)
			if honest := repairBy(fmt.Sprint("honest", second)); second >= 1200 && second%97 == 0 {
				if !o.Take(honest, capacity, now) {
					t.Fatalf("with lots of %d s each, an honest order is refused at second %d", lasts, second)
				}
				o.End(o.Start(now), share.Outcome{Stored: true}, now)
			}
		}
	}
}

// After a wide outage, each order is another volunteer's first, and all are urgent.
func TestAFullLinkKeepsItsQueueShort(t *testing.T) {
	for name, fetch := range map[string]int64{"copies": lotBytes, "rebuilds": 64 * lotBytes} {
		o := share.NewOrders(capacity, bandwidth, time.Hour)
		var running []*share.Repair
		var queued, moved int64
		for second := range 3600 {
			now, m := start.Add(time.Duration(second)*time.Second), repairBy(fmt.Sprint(second))
			if m.Endangered = true; second%2 == 0 {
				m.Fetch = fetch
			}
			if o.Take(m, capacity, now) {
				running, queued = append(running, o.Start(now)), queued+m.Fetch
			}
			o.Pulled(bandwidth, now)
			if moved += bandwidth; moved >= running[0].Fetch {
				o.End(running[0], share.Outcome{Stored: true}, now)
				queued, moved, running = queued-running[0].Fetch, 0, running[1:]
			}
			if wait := o.TimeFor(queued - fetch); wait > 8*time.Minute {
				t.Fatalf("%s: at second %d, the last order waits for %s", name, second, wait)
			}
		}
	}
}

func TestAWaveKeepsNoOtherOrderOut(t *testing.T) {
	o := share.NewOrders(capacity, bandwidth, time.Hour)
	for {
		m := repairBy("keeper")
		if m.InWave, m.Endangered = true, true; !o.Take(m, capacity, start) {
			break
		}
	}
	other := repairBy("keeper")
	if !o.Take(other, capacity, start) || o.Start(start) != other {
		t.Errorf("an order waits behind %d of a wave", o.Len())
	}
}
