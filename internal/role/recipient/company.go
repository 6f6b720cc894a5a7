package recipient

import (
	"context"
	"path/filepath"

	"github.com/gofrs/flock"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/statement"
)

// companyFile, among what the home keeps of a delivery, is locked in common by the receives that are running.
const companyFile = "receiving.lock"

// A company is the home's running receives of one delivery. The record has one
// state for all of them, so the last to end says that nobody fetches any more.
type company struct{ lock *flock.Flock }

// joinCompany does without the lock if the home can't give one: a receive must not fail for that.
func joinCompany(dir string) company {
	c := company{flock.New(filepath.Join(dir, companyFile))}
	_ = c.lock.RLock()
	return c
}

// leave reports whether another receive is known to be running. It may be called again.
func (c company) leave() (others bool) {
	_ = c.lock.Unlock()
	alone, err := c.lock.TryLock()
	_ = c.lock.Unlock()
	return !alone && err == nil
}

// handOver ends the receive's hold on the release, or passes it to the others that are running.
// That comes before the receipt, which would end theirs too, and so is tried as long as the receipt would be.
func (r *reception) handOver(ctx context.Context, signing bool) {
	switch others := r.company.leave(); {
	case r.released():
	case others && signing:
		_ = r.Progress.Retry(ctx, func() error { return r.signStep(ctx, statement.ProgressSteps, r.subset(delivery.LotSet{}), 0) }) // a refusal is no reason not to sign
	case !others && r.me.Again:
		brief, cancel := context.WithTimeout(ctx, farewellTimeout)
		defer cancel()
		_ = r.signStep(brief, statement.ProgressSteps-1, digest.Hash{}, 0) // the hold also ends by itself
	}
}
