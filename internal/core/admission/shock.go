package admission

import "slices"

// A shock is two hours in which at least this share of the relays' weight left, beyond chance, and beyond the churn
// of the month and of the hours just before and after.
const shockHours, shockShare = 2, 0.1

// withoutShock returns hours with the worst shock among them left out, once a whole further hour has been watched.
//
// Parity bears a shock, and the relays that are left stay as long as they did before. Counted as churn, it would
// keep admission low for a month. A second shock does count, since shocks that recur are churn.
// journal/shock-recovery.md has the runs.
func withoutShock(hours []Hour) []Hour {
	var month, worst Hour
	first := 0
	for i, hour := range hours {
		if month = month.plus(hour, 1); i > 0 && hour.Left+hours[i-1].Left > worst.Left {
			worst, first = hour.plus(hours[i-1], 1), i-1
		}
	}
	after := first + shockHours
	if after >= len(hours)-1 { // the last hour has only begun
		return hours
	}
	usual := max(month.plus(worst, -1).rate(0), hours[max(first-1, 0)].rate(0), hours[after].rate(0))
	if (worst.rate(-byChance)-usual)*shockHours < shockShare {
		return hours
	}
	hours = slices.Clone(hours)
	clear(hours[first:after])
	return hours
}
