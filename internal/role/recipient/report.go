package recipient

import (
	"context"
	"time"

	"baton/internal/core/record"
)

const (
	// reportEvery keeps a quick transfer from signing every step.
	reportEvery = 500 * time.Millisecond
	// reportBytes keeps the statements under a thousandth of a small package.
	reportBytes = 4 << 20
)

// A tally is how far a [filling] has come.
type tally struct {
	meter       *meter
	ledger      *ledger
	chosenBytes int64
}

// A motion is a snapshot of the progress counters. Two motions differ if the work has advanced between them.
type motion struct{ activity, done int64 }

func (r *intake) motion() motion { return motion{r.activity.Load(), r.Progress.Snapshot().Done} }

// report signs progress until ctx ends: as the download begins, at each step, and again while a long step
// advances, in whatever phase. That renews the lease, which keeps the data from being deleted, and shows that the
// receive has not stalled.
//
// A step is written to the ledger before it is sent, so that no later run signs it again as a new step, even if it
// reached too few nodes to be read. The lease is also renewed while the receive waits for a holder, which may only
// be resting, or for another program's lock on the destination. Such a renewal keeps the date of the last advance,
// and so shows as a stall.
func (r *intake) report(ctx context.Context) {
	if r.confirmed(ctx) != nil {
		return
	}
	r.holdAtOnce(ctx)
	var signedAt time.Time
	var signedBytes int64
	var signedFor, seen motion
	movedAt := time.Now()
	began, renewal := time.Now(), record.LeaseDuration(r.Home.Network)/3
	pause := func() time.Duration { return max(min(time.Since(began)/100, renewal/10), reportEvery) }
	for last := r.me.Step; r.awaitLook(ctx, pause()); {
		now, t, bytes := r.motion(), r.tally.Load(), int64(0)
		if now != seen {
			seen, movedAt = now, time.Now()
		}
		// A run that is refused at once signs no progress, unless the data's deletion is near.
		underWay := r.opened.Load() || r.waiting.Load() || time.Since(began) > firstLook
		due := underWay && (now != signedFor || r.waiting.Load() || r.heldUp.Load()) && time.Since(signedAt) >= renewal
		if t != nil {
			last, bytes = max(last, t.ledger.step()), t.meter.verifiedBytes()
			due = due || !r.leased && signedAt.IsZero()
			step := r.stepOf(min(bytes, t.chosenBytes))
			if step > last && (signedBytes == 0 || bytes >= signedBytes+reportBytes) && t.ledger.setStep(step) == nil {
				last, due = step, true
			}
		}
		if !due {
			continue
		}
		if signedAt, signedBytes, signedFor = time.Now(), bytes, now; r.signProgress(ctx, last, time.Since(movedAt)) != nil {
			signedAt = signedAt.Add(-renewal * 9 / 10) // it is tried again soon
		}
	}
}

// awaitLook waits for a pause, or until the download begins. It returns false if ctx has ended.
func (r *intake) awaitLook(ctx context.Context, pause time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-r.begun:
	case <-time.After(pause):
	}
	return ctx.Err() == nil
}
