package admission

import (
	"math"
	"time"

	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// Chance strikes a small network twice. A line of offers fills it at the moment when it has most fast relays, and the
// relays then leave in bursts, each with a large part of every stripe. journal/margin-for-chance.md has the runs.
const (
	// The margin is so many standard deviations of the uplinks' sum, and so many volunteers of a typical share.
	deviations, burst = 2, 3
	// Among a handful of volunteers that would leave nothing, so this part always remains.
	leastPart = 16
	// The largest volunteer's relays need no margin while they are at most one part in so many of the rest. To lose
	// them at once is a shock that parity bears, and as a deviation it would outweigh a thousand others.
	largestPart = 9
	// So many volunteers are the fewest who can keep three copies and lose one of their number.
	bestFew = 4
)

// repairedInDoubledChurn returns what half of r's uplink can keep repaired if churn doubles. Repair gets two thirds
// beside a crowd, and the rest of that is for rebuilds. A calm network counts as one with the promised churn, since what
// is handed off can't be taken back when the calm ends.
func repairedInDoubledChurn(r *roster.Relay, life time.Duration) int64 {
	return placement.Uplink(r) * int64(min(life, placement.MeanLife)/time.Second) / 4
}

// lessChance returns the sum of some volunteers' rising figures, less a margin for who comes and goes. The margin
// follows their shares and not their number. No volunteer lowers the result, whatever it declares.
func lessChance(figures []int64, copies int) int64 {
	largest := len(figures) - 1
	rest := lessMargin(figures[:largest])
	return max(rest+min(figures[largest], rest/largestPart), fit(figures, copies)/leastPart)
}

// lessMargin returns the sum of rising figures, less [deviations] and a [burst]. A figure that stands far out would
// add more to that margin than to the sum, so all are capped at the one that gives the highest result.
func lessMargin(figures []int64) int64 {
	var below, squaresBelow, best float64
	for i, figure := range figures {
		most, capped := float64(figure), float64(len(figures)-i)
		sum, squares := below+capped*most, squaresBelow+capped*most*most
		best = max(best, sum-deviations*math.Sqrt(squares)-burst*squares/sum)
		below, squaresBelow = below+most, squaresBelow+most*most
	}
	return int64(best)
}

// carriedByTheBest returns what the best few of some volunteers, of these rising sizes, can keep while they stay. That
// lets a studio use its own servers. Any less for a larger network would reward turning volunteers away.
func carriedByTheBest(sizes []int64, copies int) int64 {
	best := sizes[max(0, len(sizes)-max(bestFew, copies+1)):]
	if len(best) > copies {
		best = best[:len(best)-1]
	}
	return percent(fit(best, copies), fillPercent)
}
