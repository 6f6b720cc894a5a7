package operate

import (
	"fmt"

	"baton/internal/cli/units"
	"baton/internal/core/geometry"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// unborneOn places packages of several sizes on r as a sender would. It describes the smallest that would not bear a
// promised loss, or returns "".
func unborneOn(r *roster.Roster) string {
	for _, size := range []int64{1e7, 1e8, 1e9, 1e10} {
		g, err := geometry.PlanAmong(len(r.Volunteers().Keys), 1, size)
		if err != nil {
			return ""
		}
		if text := placement.UnborneOn(g, r).Text(); text != "" {
			return fmt.Sprintf("a package of %s that is sent now %s; add volunteers or room elsewhere", units.Size(size), text)
		}
	}
	return ""
}
