package books

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"baton/internal/core/fault"
	"baton/internal/system/wait"
)

// A Call is the answer times of one kind of call, as its callers saw them.
type Call struct {
	Name     string  `json:"name"`
	Count    int     `json:"count"`
	Retries  int     `json:"retries"` // attempts that failed; their time counts
	MedianMS float64 `json:"median_ms"`
	P99MS    float64 `json:"p99_ms"`
}

// A stopwatch times calls by name. It is safe for concurrent use.
type stopwatch struct {
	mu      sync.Mutex
	took    map[string][]time.Duration
	retries map[string]int
}

func newStopwatch() *stopwatch {
	return &stopwatch{took: map[string][]time.Duration{}, retries: map[string]int{}}
}

// time repeats call while its trouble is passing.
func (s *stopwatch) time(ctx context.Context, name string, call func() error) error {
	const pause = 250 * time.Millisecond
	start, retries := time.Now(), 0
	for err := call(); err != nil; err = call() {
		if retries++; !fault.Later.Has(err) || wait.Sleep(ctx, pause*time.Duration(min(retries, 16))) != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.took[name] = append(s.took[name], time.Since(start))
	s.retries[name] += retries
	return nil
}

// take returns the calls since the last take.
func (s *stopwatch) take() (calls []Call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(s.took)) {
		took := s.took[name]
		slices.Sort(took)
		ms := func(percent int) float64 { return took[len(took)*percent/100].Seconds() * 1000 }
		calls = append(calls, Call{name, len(took), s.retries[name], ms(50), ms(99)})
	}
	clear(s.took)
	clear(s.retries)
	return calls
}
