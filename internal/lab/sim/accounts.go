package sim

import (
	"time"

	"baton/internal/core/placement"
)

// accounts is what a relay has taken on.
type accounts struct {
	queued   int64 // bytes of repair
	budgetAt time.Duration
}

// reserve has the target of f set room aside for it, or refuse it.
func (w *world) reserve(f *fill) bool {
	r := &w.all[f.target]
	if !r.alive || !r.colludes && r.Free < f.stripe.lotBytes {
		return false
	}
	if w.tries(Reserve) && w.Users > 0 && !r.colludes {
		return false
	}
	if f.ordered {
		cost := time.Duration(float64(time.Hour) * float64(f.stripe.lotBytes) / float64(r.Capacity/4))
		if w.tries(Pester) && !r.colludes {
			r.budgetAt = w.now + time.Hour
		}
		if placement.Busy(r.queued, r.Uplink, f.class == urgent) || r.budgetAt+cost > w.now+time.Hour {
			return false
		}
		r.budgetAt = max(r.budgetAt, w.now) + cost
		f.charged = f.need
	}
	r.Free, r.queued = r.Free-f.stripe.lotBytes, r.queued+f.charged
	return true
}

// unreserve closes the account of a fill that was reserved.
func (w *world) unreserve(f *fill) {
	r := &w.all[f.target]
	r.queued -= f.charged
	if f.moved < f.need || r.colludes {
		r.Free += f.stripe.lotBytes
	}
}
