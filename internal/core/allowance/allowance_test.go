package allowance_test

import (
	"math/rand/v2"
	"testing"
	"time"
	_ "time/tzdata"

	"baton/internal/core/allowance"
)

const day = 24 * time.Hour

func hours(t *testing.T, text string) (h allowance.Hours) {
	t.Helper()
	if err := h.Set(text); err != nil {
		t.Fatal(err)
	}
	return h
}

func TestHoursAreReadAsPeopleWriteThem(t *testing.T) {
	for text, want := range map[string]string{"22-8": "22:00-08:00", "9:30-24": "09:30-00:00", "0-24": "all", "all": "all", "01:02:03-04:00": "01:02:03-04:00"} {
		if got := hours(t, text); got.String() != want || hours(t, want) != got {
			t.Errorf("%s reads as %s", text, got)
		}
	}
	for _, text := range []string{"8", "8-8", "24-0", "25-3", "8pm-6am", "8:60-9", "-", "1-2-3", "1:2:3:4-5"} {
		if new(allowance.Hours).Set(text) == nil {
			t.Errorf("%s is accepted", text)
		}
	}
}

func TestARelayLeavesInTimeAndRestsByTheWallClock(t *testing.T) {
	berlin, err := time.LoadLocation("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	const uplink, held = 1e6, 2880e6 // an hour to hand on, at the 80% that repair gets
	terms := allowance.Terms{Hours: hours(t, "22-8")}
	for _, c := range []struct {
		at, until string
		want      allowance.State
	}{
		{"03-27 21:59", "03-27 22:00", allowance.Resting},
		{"03-27 22:00", "", allowance.Working},
		{"03-28 06:49", "", allowance.Working}, // the clocks went forward in this night
		{"03-28 06:50", "03-28 22:00", allowance.Leaving},
		{"03-28 08:00", "03-28 22:00", allowance.Resting},
	} {
		now, _ := time.ParseInLocation("2006-01-02 15:04", "2027-"+c.at, berlin)
		got := terms.Judge(new(allowance.Ledger), now, held, uplink, 0)
		if got.State != c.want || c.until != "" && got.Until.Format("01-02 15:04") != c.until {
			t.Errorf("at %s: %+v", c.at, got)
		}
	}
	away := terms.Away(time.Date(2027, 1, 5, 12, 3, 0, 0, berlin), held, uplink)
	for hour := range 24 {
		if away.Has(hour) != (hour >= 5 && hour < 21) {
			t.Errorf("away at %d UTC: %v", hour, away.Has(hour))
		}
	}
}

// A greedy relay is switched off now and then, and often does not know the time.
func TestNoMonthPassesTheLimit(t *testing.T) {
	const limit, held, step = 1e12, 1e10, 3 * time.Hour
	terms := allowance.Terms{MonthlyLimit: limit}
	for seed := range uint64(50) {
		rng, ledger := rand.New(rand.NewPCG(seed, 0)), new(allowance.Ledger)
		var spent []int64
		var total int64
		now, knows, last := time.Unix(1.8e9+rng.Int64N(86400), 0), false, allowance.Working
		for range 200 * day / step {
			for rng.IntN(40) == 0 {
				off := rng.IntN(80)
				now, spent, knows = now.Add(time.Duration(off)*step), append(spent, make([]int64, off)...), false
			}
			now = now.Add(step)
			ledger.Pass(step)
			status, bytes := terms.Judge(ledger, now, held, 1e7, 0), int64(0)
			if status.State == allowance.Resting && last == allowance.Working {
				t.Fatalf("seed %d: it rests with no time to leave", seed)
			}
			if last = status.State; last != allowance.Resting {
				bytes = min(rng.Int64N(held), terms.Ceiling()-ledger.Month())
			}
			ledger.Spend(bytes)
			if knows = knows || rng.IntN(10) == 0; knows {
				ledger.Date(now)
			}
			spent, total = append(spent, bytes), total+bytes
		}
		var window int64
		for i, bytes := range spent {
			if window += bytes; i > int(31*day/step) {
				window -= spent[i-int(31*day/step)-1]
			}
			if window > limit {
				t.Fatalf("seed %d: %d bytes in 31 days", seed, window)
			}
		}
		if total < 5*limit {
			t.Errorf("seed %d: only %d bytes in 200 days of running", seed, total)
		}
	}
}

func TestARelayThatSpendsTooFastTakesNoLotsUntilItIsBackOnPace(t *testing.T) {
	terms, ledger, now := allowance.Terms{MonthlyLimit: 1e12}, new(allowance.Ledger), time.Unix(1.8e9, 0)
	ledger.Spend(1e11)
	for days, takes := range []bool{false, false, true} {
		ledger.Date(now.Add(time.Duration(days) * day))
		if got := terms.Judge(ledger, now, 1e9, 1e7, 0); got.State != allowance.Working || got.Intake > 0 != takes {
			t.Errorf("after %d days: %+v", days, got)
		}
	}
}
