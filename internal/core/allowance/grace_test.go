package allowance

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestAGraceAllowsNothingThatNeitherTermsDo(t *testing.T) {
	terms := rapid.Custom(func(t *rapid.T) Terms {
		hour := func(name string) time.Duration { return time.Duration(rapid.IntRange(0, 23).Draw(t, name)) * time.Hour }
		return Terms{MonthlyLimit: rapid.Int64Range(0, 4).Draw(t, "limit") * 1e9, Hours: Hours{hour("from"), hour("to")}}
	})
	rapid.Check(t, func(t *rapid.T) {
		const uplink = 1e5
		earlier, later, held := terms.Draw(t, "earlier"), terms.Draw(t, "later"), rapid.Int64Range(1, 2e9).Draw(t, "held")
		now := time.Date(2026, 1, 1, 0, rapid.IntRange(0, 24*60).Draw(t, "minute"), 0, 0, time.UTC)
		l := &Ledger{Time: now, Undated: rapid.Int64Range(0, 5e9).Draw(t, "spent")}
		grace := later.GraceAfter(earlier, Grace{}, l, now, held, uplink, 0)
		rests := func(terms Terms, g Grace) bool {
			return g.Soften(terms.Judge(l, now, held, uplink, 0), terms, l, now).State == Resting
		}
		if rests(later, grace) && !rests(earlier, Grace{}) {
			t.Fatalf("the change itself makes it rest, with %+v", grace)
		}
		for spent := l.Month(); l.Month() < spent+4*held+1e9; now = now.Add(20 * time.Minute) {
			restsByHours, restsByLimit := !earlier.Hours.Has(now), earlier.MonthlyLimit > 0 && l.Month() >= earlier.Ceiling()
			overHours := !later.Hours.Has(now) && restsByHours
			overLimit := later.MonthlyLimit > 0 && l.Month() >= later.Ceiling() && (restsByLimit || l.Month() > spent+later.reserve(held))
			if !rests(later, grace) && (overHours || overLimit) {
				t.Fatalf("it works at %s, having spent %d, with %+v", now, l.Month(), grace)
			}
			l.Spend(100e6)
		}
	})
}
