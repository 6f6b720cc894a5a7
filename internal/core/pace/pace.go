// Package pace has the speed limits of users' transfers, which may vary by the hour.
package pace

import (
	"slices"
	"time"

	"baton/internal/core/allowance"
	"baton/internal/core/fault"
)

// A Limit is in bytes a second, and a rate of 0 is none. The zero value is no limit. Its JSON is stored.
type Limit struct {
	Rate   int64    `json:"rate,omitempty"` // outside the hours
	Hourly []Hourly `json:"hourly,omitempty"`
}

// An Hourly is the rate for a part of each day. Where parts overlap, the first counts.
type Hourly struct {
	Hours string `json:"hours"` // as [allowance.Hours.Set] reads them
	Rate  int64  `json:"rate"`
}

// IsZero reports whether l has no rate and no hours.
func (l Limit) IsZero() bool { return l.Rate == 0 && len(l.Hourly) == 0 }

// Check returns an error of class [fault.Usage] for wrong hours or a negative rate.
func (l Limit) Check() error {
	if l.Rate < 0 || slices.ContainsFunc(l.Hourly, func(h Hourly) bool { return h.Rate < 0 }) {
		return fault.Usage.Errorf("the speed limit can't be negative")
	}
	for _, part := range l.Hourly {
		if part.Hours == "" {
			return fault.Usage.Errorf("a speed limit for some hours names none")
		} else if err := new(allowance.Hours).Set(part.Hours); err != nil {
			return fault.Usage.Wrap(err)
		}
	}
	return nil
}

// At returns the rate at a moment, by the clock of its time zone.
func (l Limit) At(now time.Time) int64 {
	for _, part := range l.Hourly {
		if hours := new(allowance.Hours); hours.Set(part.Hours) == nil && hours.Has(now) {
			return part.Rate
		}
	}
	return l.Rate
}

// Least returns the stricter of two rates.
func Least(a, b int64) int64 {
	if a <= 0 || b <= 0 {
		return max(a, b, 0)
	}
	return min(a, b)
}
