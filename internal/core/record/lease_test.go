package record_test

import (
	"testing"
	"time"

	"baton/internal/core/record"
	"baton/internal/core/statement"
)

// shortenings are races whose new terms put the release further in the past than leases may add.
func shortenings() map[string]race {
	const month = 30 * 24 * time.Hour
	kept, old := newScene(5, statement.Offer{Keep: month}), newScene(5, statement.Offer{Format: statement.Format1, Expires: month})
	return map[string]race{
		"a shorter keep":               {kept, kept.after(kept.Complete(kept.bob)), kept.amend(9, nil, new(time.Duration(0)))},
		"a shorter expiry of format 1": {old, old.after(), old.Terms(statement.Terms{Expires: time.Hour})},
	}
}

func TestNoOrderOfShorterTermsReleasesUnderALease(t *testing.T) {
	for name, r := range shortenings() {
		idle := disk{r.replicaState(r.start, 0), 2 * r.Net.Timers.Abandon}
		leased := disk{idle.Merge(r.after(r.Progress(r.bob, 1, statement.ProgressSteps)), idle.clock), idle.clock}
		if o := exploreFrom(idle, r, 1, false); o.released == 0 {
			t.Errorf("%s releases nothing even with no lease: %+v", name, o)
		}
		if o := exploreFrom(leased, r, 1, false); o.promised == 0 || o.released > 0 {
			t.Errorf("%s under a lease: %+v", name, o)
		}
	}
}

func TestLeasesAfterShorterTermsKeepTheirLimit(t *testing.T) {
	for name, r := range shortenings() {
		limit := r.Net.Timers.Abandon
		rs := r.replicaState(r.start, 0).Merge(r.after(r.promise), 2*limit).Merge(r.after(r.Progress(r.bob, 1, statement.ProgressSteps)), 3*limit-1)
		if at := rs.Wake(); at != 3*limit {
			t.Errorf("%s: the release is due %s after the new terms", name, at-2*limit)
		}
	}
}

func TestALeaseCoversTheProgressSinceItsLastRenewal(t *testing.T) {
	const reported, unreported, promised = time.Hour, 11 * time.Minute, 30 * time.Minute
	s := newScene(5, statement.Offer{Expires: time.Minute})
	rs := s.replicaState(s.after(), 0).Merge(s.after(s.Progress(s.bob, 1, 7)), reported)
	if _, due := rs.Due(reported + unreported + promised); due || record.LeaseDuration(s.Net) != promised {
		t.Errorf("the data is not kept for %s after a download's last progress", promised)
	}
}
