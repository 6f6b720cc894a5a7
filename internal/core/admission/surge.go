package admission

import (
	"math"
	"time"

	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// heldInASurge returns what relays like r hold on average if they stay for only a third of life. Each starts empty,
// fills as fast as its line allows, and stops when its disk is full. Where disk and line match, that is only 63% of
// the usable capacity: the relays that leave early never fill up, and those that stay long can't make up for them.
//
// What is handed off can't be taken back when churn rises, so the margin has to be there beforehand.
// journal/bugs/days-of-doubled-churn.md has the runs.
func heldInASurge(r *roster.Relay, life time.Duration) int64 {
	moved := float64(placement.Repairable(r, life))
	return int64(moved * -math.Expm1(-float64(r.Capacity)/moved))
}

// withinASurge lowers the limit of some volunteers to held, their sum of [heldInASurge]. It leaves out one standard
// deviation, since the bandwidth varies with who is there.
//
// A window of volunteers keeps its whole part of the limit. So few leave one at a time, which the limit allows for.
func withinASurge(limit, held int64, volunteers int) int64 {
	if volunteers <= placement.Window {
		return limit
	}
	return min(limit, max(percent(held, fillPercent), held-deviation(held, volunteers), limit/int64(volunteers)*placement.Window))
}

func deviation(sum int64, volunteers int) int64 { return sum / int64(math.Sqrt(float64(volunteers))) }
