package allowance

import "time"

// A Grace lets a relay hand its lots on once although new terms leave it no time or traffic for that. It allows nothing
// that the earlier terms did not. The zero value allows nothing.
type Grace struct {
	Until time.Time `json:"until"`
	UpTo  int64     `json:"up_to"` // the month's bytes
}

// GraceAfter returns the grace of a relay whose terms have just become t. It had the earlier terms, with the grace had.
// The other arguments are as for [Terms.Judge].
func (t Terms) GraceAfter(earlier Terms, had Grace, l *Ledger, now time.Time, held, uplink int64, rush time.Duration) Grace {
	if held == 0 {
		return Grace{}
	}
	handOn := min(2*max(timeToMove(float64(held), float64(uplink)), rush), day) // a relay rests as soon as it is done
	g := Grace{now.Add(notice + handOn), l.Month() + t.reserve(held)}
	if earlier.MonthlyLimit > 0 {
		g.UpTo = min(g.UpTo, had.Ceiling(earlier.Ceiling(), now))
	}
	if !earlier.Hours.AllDay() {
		end := now
		if earlier.Hours.Has(now) {
			_, end = earlier.Hours.next(now)
		}
		if had.lasts(now) && had.Until.After(end) {
			end = had.Until
		}
		if end.Before(g.Until) {
			g.Until = end
		}
	}
	return g
}

func (g Grace) lasts(now time.Time) bool { return Status{Until: g.Until}.Lasts(now) }

// Ceiling returns the month's bytes at which all work stops, given [Terms.Ceiling].
func (g Grace) Ceiling(usual int64, now time.Time) int64 {
	if g.lasts(now) {
		return max(usual, g.UpTo)
	}
	return usual
}

// Soften returns s, which [Terms.Judge] gave under t, with leaving in place of a rest while the grace lasts.
func (g Grace) Soften(s Status, t Terms, l *Ledger, now time.Time) Status {
	if s.State == Resting && g.lasts(now) && (t.MonthlyLimit == 0 || l.Month() < g.Ceiling(t.Ceiling(), now)) {
		s.State = Leaving
	}
	return s
}
