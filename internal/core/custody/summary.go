package custody

import "baton/internal/core/placement"

// A Summary is a keeper's count of a delivery's copies. It is only a claim.
type Summary struct {
	Holders int
	Fewest  int // the counted copies of the lot that has fewest
	Health  placement.Health
}

// Worst returns the most cautious of each figure of s and other.
func (s Summary) Worst(other Summary) Summary {
	return Summary{
		Holders: min(s.Holders, other.Holders), Fewest: min(s.Fewest, other.Fewest),
		Health: placement.Health{
			Short: max(s.Health.Short, other.Health.Short), Endangered: max(s.Health.Endangered, other.Health.Endangered), Lost: max(s.Health.Lost, other.Health.Lost),
		},
	}
}

// BearsOut reports whether s would give no worse a verdict than other, and no fewer copies.
func (s Summary) BearsOut(other Summary) bool {
	worst := s.Worst(other)
	return worst.Fewest == other.Fewest && worst.Health.Verdict() == other.Health.Verdict()
}
