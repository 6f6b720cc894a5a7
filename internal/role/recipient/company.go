package recipient

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/home"
)

// companyFile, among what the home keeps of a delivery, is locked in common by the receives that are running.
const companyFile = "receiving.lock"

// A company is the home's running receives of one delivery. The record has one
// state for all of them, so the last to end says that nobody fetches any more.
type company struct {
	lock  *flock.Flock
	queue string // the home's [queueFile]
}

func companyOf(h *home.Home, dir string) company {
	return company{flock.New(filepath.Join(dir, companyFile)), h.WorkPath("", queueFile)}
}

// joinCompany does without the lock if the home can't give one: a receive must not fail for that.
func joinCompany(h *home.Home, dir string) company {
	c := companyOf(h, dir)
	_ = c.lock.RLock()
	return c
}

// mark differs for a copy of the home, on this machine or another, and stays for a resumed receive until the next boot.
// The lock is never written, so its time is that of the home's first receive.
func (c company) mark(key *identity.Key) statement.HomeMark {
	var made string
	if info, err := os.Stat(c.lock.Path()); err == nil {
		made = fmt.Sprint(info.ModTime().UnixNano(), uncopied(info))
	}
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // only this tells a cloned disk from its original
	host, _ := os.Hostname()
	path, _ := filepath.Abs(c.lock.Path())
	secret := key.Seed()
	sum := digest.Sum("home's mark", secret[:], fmt.Appendf(nil, "%q %q %q %q", host, boot, path, made))
	return statement.HomeMark(sum[:])
}

// leave reports whether another receive is known to be running, or may be waiting for its turn. It may be called again.
func (c company) leave() (others bool) {
	_ = c.lock.Unlock()
	if isShared(c.lock) {
		return true
	}
	_, err := os.Stat(c.queue) // most homes never have one
	return err == nil && isShared(flock.New(c.queue))
}

func isShared(lock *flock.Flock) bool {
	alone, err := lock.TryLock()
	_ = lock.Unlock()
	return !alone && err == nil
}

// handOver ends the receive's hold on the release, or passes it to the others that are running.
// That comes before the receipt, which would end theirs too, and so is tried as long as the receipt would be.
func (r *reception) handOver(ctx context.Context, signing bool) {
	switch others := r.company.leave(); {
	case r.released():
	case others && signing:
		_ = r.Progress.Retry(ctx, func() error {
			return r.signStep(ctx, statement.ProgressSteps, r.subset(r.company, delivery.LotSet{}), 0)
		}) // a refusal is no reason not to sign
	case !others && r.me.Again:
		brief, cancel := context.WithTimeout(ctx, farewellTimeout)
		defer cancel()
		if r.showHome(brief) == nil {
			_ = r.signStep(brief, statement.ProgressSteps-1, digest.Hash{}, 0) // the hold also ends by itself
		}
	case signing && r.me.State != record.Complete:
		_ = r.Progress.Retry(ctx, func() error { return r.showHome(ctx) })
	}
}

// showHome puts the home's mark beside any progress of the key's, unless the receive has done so.
// The record nodes then let it end no hold that may be another home's.
func (r *reception) showHome(ctx context.Context) error {
	if r.marked || max(r.me.NextSeq, r.lastSeen().NextSeq) <= 1 {
		return nil
	}
	return r.signStep(ctx, min(r.me.Step, statement.ProgressSteps-1), r.subset(r.company, delivery.LotSet{}), 0)
}
