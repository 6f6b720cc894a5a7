package placement

import (
	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/statement"
)

// bytesPerRanking is how much of a package earns each column another ranking. With one ranking a relay that leaves
// takes much of a large package along, and its repair crowds a few lines. Each further one adds some 500 holders.
// See journal/rank-by-column.md.
const bytesPerRanking = 250e9

// RankingsFor returns the [statement.Offer.Rankings] of a new offer.
func RankingsFor(format delivery.Format, g geometry.Geometry) int {
	if format < delivery.Format3 {
		return 0
	}
	return int(min(1+g.ContentBytes/bytesPerRanking, statement.MaxRankings))
}

// gathers reports whether repair that is not urgent prefers the delivery's present holders. That saves a third of the
// holders where each lot has its own ranking, and half where a column has one. A package with more rankings has
// them to spread its repair, and among few volunteers there is nothing to save.
func (c *Counter) gathers() bool { return c.Rankings <= 1 && len(c.ranking.keys) > few }
