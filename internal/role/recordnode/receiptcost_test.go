package recordnode

import (
	"runtime"
	"slices"
	"testing"

	"baton/internal/lab/kit/long"
)

// The test counts the bytes allocated, so no other may run beside it.
func TestAReceiptCostsAboutTheSameAmongAThousand(t *testing.T) {
	long.Only(t)
	cost := func(size int) map[string]uint64 {
		c, all, medians := newCrowd(t, size), map[string][]uint64{}, map[string]uint64{}
		for range 9 {
			c.receipt(func(step string, do func()) {
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				do()
				runtime.ReadMemStats(&after)
				all[step] = append(all[step], after.TotalAlloc-before.TotalAlloc)
			})
		}
		for step, bytes := range all {
			slices.Sort(bytes)
			medians[step] = bytes[len(bytes)/2]
		}
		return medians
	}
	few, many := cost(100), cost(1000)
	t.Log(few, many)
	for step := range few {
		if many[step] > 3*few[step] { // a merge fetches a few of 256 parts
			t.Errorf("a %s allocates %d bytes among 100, and %d among 1,000", step, few[step], many[step])
		}
	}
}
