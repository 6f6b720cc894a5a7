package listing

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestARangeSetKnowsItsGaps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var set RangeSet
		has := make([]bool, 40)
		draw := func() Range { return Range{Off: random.Int64N(30), Length: 1 + random.Int64N(10)} }
		for range 6 {
			added, asked := draw(), draw()
			set.Add(added)
			copy(has[added.Off:], slices.Repeat([]bool{true}, int(added.Length)))
			gaps := set.Gaps(asked)
			for off := asked.Off; off < asked.End(); off++ {
				if has[off] == slices.ContainsFunc(gaps, func(gap Range) bool { return gap.Off <= off && off < gap.End() }) {
					t.Fatalf("%v has the gaps %v in %v", set.ranges, gaps, asked)
				}
			}
		}
	}
}
