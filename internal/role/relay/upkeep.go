package relay

import (
	"context"
	"time"

	"baton/internal/system/wait"
)

const (
	probeInterval, troubleProbeInterval = 10 * time.Second, time.Second
	// The probes of a disk in trouble may be as large as a lot, and get one part in this many of its time.
	probesShare = 10
	// However fast the timers, a relay with nothing to do wakes no more often.
	idleInterval = 4 * time.Second
)

// watchDisk notices a disk that is full, read-only, stalled or missing, and one
// that is well again.
func (r *relay) watchDisk(ctx context.Context) error {
	var before error
	for {
		began := time.Now()
		r.store.Probe()
		if r.diskIsNew() || r.store.MissingAreBack() {
			return errShiftOver
		}
		r.markLots()
		trouble, interval := r.store.Trouble(), min(probeInterval, max(r.net.Timers.CheckIn, idleInterval))
		if trouble != nil {
			interval = max(troubleProbeInterval, min(probesShare*time.Since(began), time.Minute))
		}
		if before == nil && trouble != nil {
			r.log.Error("the store takes no lots", "err", trouble)
		} else if before != nil && trouble == nil {
			r.log.Info("the store takes lots again")
		}
		before = trouble
		if wait.Sleep(ctx, interval) != nil {
			return nil
		}
	}
}

// diskIsNew reports whether a disk was mounted since the lots were listed. Only a new shift reads the new disk.
func (r *relay) diskIsNew() bool {
	isNew := r.diskHasChanged() && r.checkStore() == nil
	if isNew {
		r.log.Info("the lots are on another disk now, and are read anew", "mount", r.node.LotsMount())
	}
	return isNew
}

// tidy forgets the deliveries of which every lot was lost, once their keepers have had time to hear of it.
func (r *relay) tidy(ctx context.Context) error {
	timeout := max(r.net.Timers.Reserve, time.Minute)
	for wait.Sleep(ctx, timeout/8) == nil {
		r.noteCarried()
		for _, id := range r.store.Tidy(time.Now().Add(-timeout)) {
			r.announcer.Forget(id)
		}
	}
	return nil
}

// checkFiles withdraws the lots whose files were cut short while the relay was down. Its life goes on by the files'
// names alone, so no announcement or probe would make it look.
func (r *relay) checkFiles(ctx context.Context) {
	for _, id := range r.store.Deliveries() {
		if stored := r.store.LotsOf(id); stored != nil && ctx.Err() == nil {
			_, _ = stored.Record() // watchDisk reports a disk that can't tell
		}
	}
}

// checkHeaders reads the headers of the lots that the relay has signed for at its start without reading them. It
// waits until the keepers have heard of those lots, and then leaves most of the disk's time to other work.
func (r *relay) checkHeaders(ctx context.Context) error {
	const share = 8
	r.checkFiles(ctx)
	for pause := r.net.Timers.Probe; wait.Sleep(ctx, pause) == nil; {
		began := time.Now()
		if !r.store.CheckHeader() {
			break
		}
		pause = share * time.Since(began)
	}
	return nil
}
