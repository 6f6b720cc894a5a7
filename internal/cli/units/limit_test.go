package units

import (
	"testing"
	"time"

	"baton/internal/core/pace"
)

func TestALimitByTheHour(t *testing.T) {
	for text, want := range map[string][3]int64{ // at 8:59, 9:00 and 23:00
		"2MB":                     {2e6, 2e6, 2e6},
		"9-18=20Mbit":             {0, 25e5, 0},
		"9-18=20Mbit, 1MB":        {1e6, 25e5, 1e6},
		"1MB,22:30-9=0":           {0, 1e6, 0},
		"8-10=1kB,0-24=2kB/s,3kB": {1e3, 1e3, 2e3},
	} {
		var l Limit
		if err := l.Set(text); err != nil {
			t.Errorf("%s: %v", text, err)
		}
		for i, minutes := range []int{539, 540, 1380} {
			if got := pace.Limit(l).At(time.Date(2030, 1, 1, 0, minutes, 0, 0, time.FixedZone("", 7200))); got != want[i] {
				t.Errorf("%s gives %d after %d minutes, want %d", text, got, minutes, want[i])
			}
		}
	}
	for _, text := range []string{"", "9-18", "9-18=", "=1MB", "9-9=1MB", "9-25=1MB", "9-18=20M", "2,5MB", "1MB,", "9-18=2,5MB"} {
		if new(Limit).Set(text) == nil {
			t.Errorf("%q is accepted", text)
		}
	}
}
