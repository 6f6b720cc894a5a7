package load

import (
	"context"
	"math/rand/v2"
)

// drawBait makes a job that is kept. It is one of its own, since the checker expects little of a delivery that was damaged.
func (t Traffic) drawBait(random *rand.Rand, _ int) *job {
	j := t.draw(random, 0)
	j.bait, j.keep, j.edit, j.target = true, forever, "", ""
	return j
}

// AskAfter follows [Run.Conclude]. It has the bait damaged, and asks for its custody
// at once, before a reader has made the holders notice.
func (r *Run) AskAfter(ctx context.Context, damage func(delivery string)) {
	for _, d := range r.known() {
		if d.job.bait {
			damage(d.id)
			r.askHolders(ctx, d, d.job.from)
		}
	}
}
