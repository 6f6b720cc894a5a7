package allowance_test

import (
	"testing"
	"time"

	"baton/internal/core/allowance"
)

func TestHoursThatBeginInTheSkippedHourOpenAsSummerTimeBegins(t *testing.T) {
	for name, c := range map[string]struct {
		hours  string
		change time.Time
	}{
		"America/New_York": {"2-8", time.Date(2024, time.March, 10, 7, 0, 0, 0, time.UTC)},
		"America/Havana":   {"0-8", time.Date(2024, time.March, 10, 5, 0, 0, 0, time.UTC)},
		"America/Santiago": {"0-8", time.Date(2024, time.September, 8, 4, 0, 0, 0, time.UTC)},
		"Europe/Berlin":    {"2:30-8", time.Date(2024, time.March, 31, 1, 0, 0, 0, time.UTC)},
	} {
		zone, err := time.LoadLocation(name)
		if err != nil {
			t.Fatal(err)
		}
		terms := allowance.Terms{Hours: hours(t, c.hours)}
		judge := func(now time.Time) allowance.Status { return terms.Judge(&allowance.Ledger{}, now.In(zone), 0, 1e6, 0) }
		if got := judge(c.change.Add(-30 * time.Minute)); got.State != allowance.Resting || !got.Until.Equal(c.change) {
			t.Errorf("%s, half an hour before the change: %+v", name, got)
		}
		if got := judge(c.change); got.State != allowance.Working {
			t.Errorf("%s, at the change: %+v", name, got)
		}
	}
}
