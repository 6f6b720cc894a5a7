package admission_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"baton/internal/core/admission"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

func TestWhatIsPromisedFitsOnRelaysThatLeaveThreeTimesAsSoon(t *testing.T) {
	const volunteers, draws = 200, 10_000
	rng := rand.New(rand.NewPCG(1, 2))
	for _, disk := range []int64{1e9, 1e12, 2e12, 3e12, 5e12, 30e12} {
		all, held := relays(slices.Repeat([]int64{disk}, volunteers)...), 0.0
		for range draws {
			age := rng.ExpFloat64() * placement.MeanLife.Seconds() / 3
			held += min(float64(disk), age*float64(all[0].Uplink)) * volunteers / draws
		}
		var limit int64
		for n := range volunteers {
			next := admission.Measure(roster.New(slices.Clone(all[:n+1])), 3, 1<<20, placement.MeanLife).Limit
			if next < limit-limit/1e6 {
				t.Errorf("with disks of %d, volunteer %d lowers the limit from %d to %d", disk, n+1, limit, next)
			}
			limit = next
		}
		// If churn doubles, all that is promised must move once in half a life, on half of the uplinks.
		// Chance may take 2 standard deviations and 3 volunteers.
		moved := (volunteers - 2*math.Sqrt(volunteers-1) - 3) * float64(all[0].Uplink) / 2 * placement.MeanLife.Seconds() / 2
		if most := min(held, moved); float64(limit) > most*(1+1e-9) || float64(limit) < 0.85*most {
			t.Errorf("with disks of %d the limit is %d; the relays would hold %.0f, and move %.0f", disk, limit, held, moved)
		}
	}
}
