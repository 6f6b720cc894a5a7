package wait

import (
	"slices"
	"testing"
	"time"
)

func TestABackoffDoublesUpToItsLongestAndStartsOver(t *testing.T) {
	b := Backoff{First: 3, Longest: 20}
	got := []time.Duration{b.Next(), b.Next(), b.Next(), b.Next(), b.Next()}
	b.Reset()
	if got = append(got, b.Next(), b.Next()); !slices.Equal(got, []time.Duration{3, 6, 12, 20, 20, 3, 6}) {
		t.Errorf("the pauses are %v", got)
	}
}
