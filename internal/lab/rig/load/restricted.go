package load

import (
	"math/rand/v2"
)

// A Restriction keeps a delivery on some relays.
type Restriction struct {
	Flags   []string // of the send
	Allowed []string // the relays' names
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
