package timed

import (
	"maps"
	"math"
	"slices"
	"time"
)

// bucketsPerDoubling makes each bucket 9% wider than the last.
const bucketsPerDoubling = 8

// A Histogram counts times. The zero value is empty.
type Histogram struct {
	Buckets map[int]int64 `json:"buckets"`
	Count   int64         `json:"count"`
	Sum     time.Duration `json:"sum"`
	Longest time.Duration `json:"longest"`
}

// Quantile returns the time that a share of all did not exceed, to within 5%.
func (h Histogram) Quantile(share float64) time.Duration {
	var seen int64
	for _, bucket := range slices.Sorted(maps.Keys(h.Buckets)) {
		if seen += h.Buckets[bucket]; float64(seen) >= share*float64(h.Count) {
			return min(time.Duration(math.Exp2((float64(bucket)+0.5)/bucketsPerDoubling)), h.Longest)
		}
	}
	return 0
}

// Times has a histogram for each kind of request or job.
type Times map[string]*Histogram

func (t Times) of(kind string) *Histogram {
	if t[kind] == nil {
		t[kind] = &Histogram{Buckets: map[int]int64{}}
	}
	return t[kind]
}

// Note counts one.
func (t Times) Note(kind string, took time.Duration) {
	h := t.of(kind)
	h.Buckets[int(math.Log2(float64(max(took, 1)))*bucketsPerDoubling)]++
	h.Count, h.Sum, h.Longest = h.Count+1, h.Sum+took, max(h.Longest, took)
}

// Add counts all of other's too.
func (t Times) Add(other Times) {
	for kind, from := range other {
		h := t.of(kind)
		for bucket, count := range from.Buckets {
			h.Buckets[bucket] += count
		}
		h.Count, h.Sum, h.Longest = h.Count+from.Count, h.Sum+from.Sum, max(h.Longest, from.Longest)
	}
}
