package account

import (
	"context"
	"fmt"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/placement"
)

// A lookout follows the verdict on a delivery for one who waits for its receipts.
type lookout struct {
	told   placement.Verdict
	latest placement.Verdict
	since  time.Time // when latest was first found
	next   time.Time
}

// Lookouts follow the deliveries that wait for receipts.
type Lookouts map[delivery.ID]*lookout

// Judge returns statuses, each with the latest verdict that is worth telling, if there is one. It asks once
// in each of the keepers' rounds, since they learn nothing sooner. It warns of danger, and of its end.
func (all Lookouts) Judge(ctx context.Context, a *Account, statuses []Status) []Status {
	var due []Status
	for _, s := range statuses {
		if !s.held() || s.Arrived() {
			delete(all, s.Delivery)
			continue
		}
		if all[s.Delivery] == nil {
			all[s.Delivery] = new(lookout)
		}
		if !time.Now().Before(all[s.Delivery].next) {
			due = append(due, s)
		}
	}
	for some := range slices.Chunk(due, judgedAtOnce) { // so that each has all of the time
		if a.Judge(ctx, some); ctx.Err() != nil {
			break
		}
		for _, s := range some {
			all[s.Delivery].take(a, s)
		}
	}
	for i, s := range statuses {
		if l := all[s.Delivery]; l != nil {
			statuses[i].Custody = l.told
		}
	}
	return statuses
}

func (l *lookout) take(a *Account, judged Status) {
	if judged.Custody == Released || judged.Custody == Uploading { // the record tells of those
		return
	}
	timers, before := a.Home.Network.Timers, l.told
	l.note(judged.Custody, time.Now(), timers)
	if l.next = time.Now().Add(timers.Probe); l.told != before && (worrying(l.told) || worrying(before)) {
		a.Progress.Warn(fmt.Sprintf("delivery %s is %s: %s", judged.Delivery.Short(), l.told, Explain(l.told)))
	}
}

// note takes a verdict. A relay that reboots makes a safe delivery short, and one that leaves is
// silent until the roster drops it. Those verdicts are told only if they last well beyond such causes.
func (l *lookout) note(verdict placement.Verdict, now time.Time, timers network.Timers) {
	if verdict != l.latest {
		l.latest, l.since = verdict, now
	}
	mayPass := verdict == Unknown || verdict == placement.Short && l.told == placement.Safe
	if !mayPass || now.Sub(l.since) >= timers.Audit {
		l.told = verdict
	}
}

func worrying(v placement.Verdict) bool {
	return v == placement.Endangered || v == placement.Lost || v == Unknown
}
