package rig

import (
	"slices"
	"testing"
	"time"
)

func TestIdleTimeIsFoundWhereItLies(t *testing.T) {
	full := slices.Repeat(Traffic{100}, 15)
	for _, c := range []struct {
		traffic Traffic
		wait    time.Duration
		want    [3]float64
	}{
		{slices.Concat(Traffic{0, 75}, full, Traffic{0, 0, 0}, full, Traffic{50, 0}), 36250 * time.Millisecond, [3]float64{1.25, 3, 0.75}},
		{Traffic{50, 100, 100, 25}, 3500 * time.Millisecond, [3]float64{0.5, 0, 0.25}},
		{Traffic{0}, 500 * time.Millisecond, [3]float64{0, 0.5, 0}},
	} {
		if start, middle, end := c.traffic.idle(c.wait); [3]float64{start, middle, end} != c.want {
			t.Errorf("%v is idle for %v, %v and %v s, not %v", c.traffic, start, middle, end, c.want)
		}
	}
}
