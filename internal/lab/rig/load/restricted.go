package load

import (
	"context"
	"math/rand/v2"

	"baton/internal/lab/rig/history"
)

// A Restriction keeps a delivery on some relays.
type Restriction struct {
	Flags   []string // of the send
	Allowed []string // the relays' names
	// Holders says the same as Flags.
	Holders history.Holders
	// Wider, if set, is what a widen adds.
	Wider *Restriction
}

// drawRestricted makes every fourth job large, and keeps every other, so that repair meets it.
func (t Traffic) drawRestricted(random *rand.Rand, index int) *job {
	const small, large = 0, 3 // as indexes of draw
	like := small
	if index%4 == 0 {
		like = large
	}
	j := t.draw(random, like)
	if j.restricted = true; index%2 == 0 {
		j.keep = forever
	}
	return j
}

func (r *Run) restriction(j *job) Restriction {
	if !j.restricted {
		return Restriction{}
	}
	return r.Restriction
}

func (r *Run) widen(ctx context.Context, d *delivery) {
	wider := r.Restriction.Wider
	c := r.about(d, d.job.from, history.Widen, wider.Flags...)
	c.Widens, c.Allows = wider.Holders, wider.Allowed
	r.persist(ctx, c)
	r.look(ctx, d, d.job.from)
}
