package account

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/system/wait"
)

// AwaitDelivered returns the status once every recipient has signed, for it or for a later version. It fails if the
// delivery ends in another way. A recipient's step counts as progress. see is called with each status that is read, which includes the latest
// verdict. h has the events that were reported before.
func (a *Account) AwaitDelivered(ctx context.Context, id delivery.ID, node string, h History, spells *Spells, see func(Status) error) (Status, error) {
	const first, longest = 100 * time.Millisecond, 5 * time.Second
	var seen string
	var toldOf delivery.ID
	relays, toldLapsed := NewLookouts(spells), map[identity.ID]bool{}
	for pause := first; ; pause = min(pause*5/4, longest) {
		s, err := a.Status(ctx, id, node)
		if err == nil {
			judged := []Status{s}
			relays.Judge(ctx, a, judged, func(delivery.ID) History { return h })
			err = see(judged[0])
		}
		if err != nil || s.Arrived() {
			return s, err
		}
		if s.ReplacedBy != toldOf {
			toldOf = s.ReplacedBy
			a.Progress.Warn(fmt.Sprintf("delivery %s is replaced by %s, so a receipt for a later version counts too", id.Short(), toldOf.Short()))
		}
		if s.signedLater {
			return s, nil
		}
		a.Progress.Wait("")
		complete, named := s.Signed()
		if s.Standing == record.Cancelled || s.Standing == record.Expired || s.Released || s.OnlyLent {
			return s, fault.NotFound.Errorf("delivery %s is %s, and %d of %d recipients had signed", id.Short(), s.Standing, complete, named)
		}
		for _, r := range s.Recipients {
			if r.Lapsed && !toldLapsed[r.ID] {
				toldLapsed[r.ID] = true
				a.Progress.Warn("the link for " + printable.Text(r.Name) + " has lapsed, so this waits until `baton add` replaces it or `baton revoke` ends it")
			}
		}
		if now := fmt.Sprint(s.State, s.Recipients); now != seen {
			seen = now
			a.Progress.Phase(fmt.Sprintf("waiting for receipts: %d of %d", complete, named), 0)
		}
		if err := wait.Sleep(ctx, pause); err != nil {
			return s, err
		}
	}
}

// A lookout follows a delivery's verdict for a user who waits for its receipts.
type lookout struct {
	told   placement.Verdict
	latest placement.Verdict
	next   time.Time
}

// Lookouts follow the verdicts on several deliveries.
type Lookouts struct {
	of     map[delivery.ID]*lookout
	spells *Spells // of the verdicts that may pass
}

// NewLookouts returns lookouts that go on from spells.
func NewLookouts(spells *Spells) Lookouts { return Lookouts{map[delivery.ID]*lookout{}, spells} }

// Judge sets the latest verdict in each status that awaits receipts, and whether it is worth an event.
// It asks once in each of the keepers' rounds, since they learn nothing sooner. It warns when a delivery is in
// danger, and when the danger is over.
func (all Lookouts) Judge(ctx context.Context, a *Account, statuses []Status, history func(delivery.ID) History) {
	awaited := func(s Status) bool { return s.held() && !s.Arrived() }
	var due []Status
	for _, s := range statuses {
		if !awaited(s) {
			all.spells.End(s.Delivery)
			continue
		}
		l := all.of[s.Delivery]
		if l == nil {
			l = &lookout{}
			if h := history(s.Delivery); len(h) > 0 {
				l.told, _ = s.lastVerdict(h)
			}
			all.of[s.Delivery] = l
		}
		if !time.Now().Before(l.next) {
			due = append(due, s)
		}
	}
	if len(due) > 0 {
		a.Judge(ctx, due)
	}
	for _, s := range due {
		if ctx.Err() == nil && s.Custody != Released && s.Custody != Uploading { // the record tells of those
			all.of[s.Delivery].take(a, s, all.spells)
		}
	}
	for i, s := range statuses {
		if awaited(s) {
			l := all.of[s.Delivery]
			statuses[i].Custody = cmp.Or(l.latest, l.told)
			statuses[i].passing = statuses[i].Custody != l.told
		}
	}
	all.spells.Save()
}

// take records a verdict. A relay that reboots makes a safe delivery short, and a relay that leaves is silent
// until the roster drops it. So those verdicts are reported only if they last well beyond such causes.
func (l *lookout) take(a *Account, judged Status, spells *Spells) {
	timers, before := a.Home.Network.Timers, l.told
	l.latest, l.next = judged.Custody, time.Now().Add(timers.Probe)
	mayPass := l.latest == Unknown && l.told != Unknown || l.latest == placement.Short && l.told == placement.Safe
	if mayPass && time.Since(spells.Since(judged.Delivery, EventKind(l.latest))) < timers.Audit {
		return
	}
	spells.End(judged.Delivery)
	if l.told = l.latest; l.told != before && (worrying(l.told) || worrying(before)) {
		a.Progress.Warn(fmt.Sprintf("delivery %s is %s: %s", judged.Delivery.Short(), l.told, Explain(l.told)))
	}
}

func worrying(v placement.Verdict) bool {
	return v == placement.Endangered || v == placement.Lost || v == Unknown
}
