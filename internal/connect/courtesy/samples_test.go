package courtesy

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func TestNoFewSocketsMakeTheMeasuredSpeed(t *testing.T) {
	const mbit = 125_000
	for name, c := range map[string]struct {
		own, others []int64 // in Mbit/s
		downAfter   time.Duration
		want        int64
		outliers    []int
	}{
		"even peers beside a download":     {own: []int64{4, 4, 4, 4}, others: []int64{4}, want: 20},
		"a download that crowds it out":    {own: []int64{0, 0, 0}, others: []int64{2}, want: 2},
		"a slow peer":                      {own: []int64{1, 24, 25}, want: 50},
		"a peer in the house":              {own: []int64{8, 6, 6, 3000}, want: 20, outliers: []int{3}},
		"a recipient in the house":         {own: []int64{8, 6, 6}, others: []int64{100}, want: 20},
		"an outage beside a local monitor": {own: []int64{16, 16, 16}, others: []int64{1}, downAfter: time.Second},
	} {
		var samples trialSamples[int]
		for socket := range c.own {
			samples.own = append(samples.own, socket)
		}
		acked, began := map[int]int64{}, time.Unix(2e9, 0)
		for since := time.Duration(0); !samples.add(began.Add(since), maps.Clone(acked)); since += trialStep {
			for socket, rate := range slices.Concat(c.own, c.others) {
				if c.downAfter == 0 || since < c.downAfter || socket >= len(c.own) {
					acked[socket] += rate * mbit / int64(time.Second/trialStep)
				}
			}
		}
		if rate, outliers := samples.rate(); (rate+mbit/2)/mbit != c.want || !slices.Equal(outliers, c.outliers) {
			t.Errorf("%s: %d Mbit/s without the peers %v, want %d without %v", name, rate/mbit, outliers, c.want, c.outliers)
		}
	}
}
