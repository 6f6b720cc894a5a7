package record

import (
	"slices"
	"time"

	"baton/internal/core/placement"
	"baton/internal/core/statement"
)

// Held returns for how long the node has known of the handoff, from which the
// terms of format 1 count.
func (rs ReplicaState) Held(now time.Duration) time.Duration {
	if !rs.Set.Certified() {
		return 0
	}
	return now - rs.Handoff
}

// Certified reports whether s has a certificate.
func (s *Set) Certified() bool {
	return slices.ContainsFunc(s.frame().common, func(it *item) bool { return it.kind() == kindCertificate })
}

// contenders returns the values that the open proposals would give to a period, such as Expires, if they took
// effect. known must be sorted.
func (rs ReplicaState) contenders(known []*item, period func(*item) *time.Duration) (values []time.Duration) {
	for _, it := range known {
		if value := period(it); value != nil && rs.Set.holds(it) {
			values = nil
		} else if value != nil {
			values = append(values, *value)
		}
	}
	return values
}

func (rs ReplicaState) longestKeep(actual *Record, known []*item) time.Duration {
	return slices.Max(append(rs.contenders(known, func(it *item) *time.Duration { return it.keep }), actual.Keep))
}

// expiry returns when the delivery has expired whether or not the open proposals take effect.
func (rs ReplicaState) expiry(actual *Record, known []*item) time.Duration {
	open := rs.contenders(known, func(it *item) *time.Duration { return it.expires })
	terms, start := append([]time.Duration{actual.Expires}, open...), rs.Handoff
	if slices.Contains(terms, 0) {
		return Never
	}
	if actual.Admitted.Format != statement.Format1 {
		if len(open) > 0 { // an open proposal's period has not begun
			return Never
		}
		start = max(rs.Handoff, rs.Amended) + resolution
	}
	return after(start, slices.Max(terms))
}

// Period returns Expires, or a longer period that an earlier amendment gave and no later one has cut short. The two
// differ once an expiry is restated, since a restatement has only the time that was left.
func (r *Record) Period() time.Duration { return max(r.Expires, r.granted) }

// longestUncut returns the longest period of an amendment that ends by r's expiry, or 0. A thousandth of the period
// may be missing, since the record nodes' clocks differ.
func (s *Set) longestUncut(r *Record) (longest time.Duration) {
	for _, it := range s.frame().common {
		if it.kind() != kindAmendment || it.expires == nil || r.tooLate(it) {
			continue
		}
		period := *it.expires
		if end := later(latest(s.dateOf(it.hash), r.HandedOff), period-period/1000); !end.After(r.ExpiresAt) {
			longest = max(longest, period)
		}
	}
	return longest
}

// Placement returns what the count of the delivery's copies depends on.
func (r *Record) Placement() placement.Terms {
	terms := placement.TermsOf(r.Admitted)
	terms.Holders = r.Holders
	return terms
}
