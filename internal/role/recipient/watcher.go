package recipient

import (
	"context"
	"sync/atomic"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/engine/download"
	"baton/internal/engine/machine"
	"baton/internal/system/wait"
)

// A download reads its record again after half the time that it has run, within these bounds, and just before its
// end. So a quick download pays nothing, and a long download pays one read a minute.
const firstLook, longestLook = 5 * time.Second, time.Minute

// A recordWatcher rereads the record during a download, and ends the download if its recipient has been revoked or
// withdrawn. Relays learn of that later, and their refusals prove nothing. The watcher also notices if the
// download's own connections crowd out the calls to the record nodes, well before the lease would lapse.
type recordWatcher struct {
	*tasks
	transfer *transfer
	post     func(machine.Event)
	looked   atomic.Pointer[time.Time]
}

func newRecordWatcher(ctx context.Context, t *transfer, post func(machine.Event)) *recordWatcher {
	l := &recordWatcher{tasks: newTasks(ctx), transfer: t, post: post}
	l.looked.Store(new(time.Now()))
	return l
}

func (l *recordWatcher) start() {
	l.spawn(func(ctx context.Context) {
		began, before := time.Now(), l.transfer.Progress.Snapshot()
		tried, longest := began, min(longestLook, record.LeaseDuration(l.transfer.Home.Network)/6)
		for nap := firstLook / 5; wait.Sleep(ctx, nap) == nil; {
			now, pause := l.transfer.Progress.Snapshot(), max(min(tried.Sub(began)/2, longest), firstLook)
			left := longestLook
			if now.Total > 0 && now.Done > before.Done {
				left = time.Duration(min(float64(now.Total-now.Done)/float64(now.Done-before.Done)*float64(nap), float64(2*longestLook)))
			}
			if left < firstLook/2 { // so that the end need not wait for a read of the record
				pause = firstLook / 2
			}
			if time.Since(tried) >= pause {
				if err := l.look(ctx); err != nil {
					l.post(download.Ended{Err: err})
					return
				}
				tried = time.Now()
			}
			before, nap = now, max(min(pause-time.Since(tried), left/2), firstLook/5)
		}
	})
}

// lookIfStale is [recordWatcher.look], unless the record has just been read.
func (l *recordWatcher) lookIfStale(ctx context.Context) error {
	if time.Since(*l.looked.Load()) < firstLook {
		return nil
	}
	return l.look(ctx)
}

// look reads the record, and returns why the download must end, or nil. Unreachable record nodes end no download.
func (l *recordWatcher) look(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, firstLook)
	defer cancel()
	rec, err := l.transfer.Records.Read(ctx, l.transfer.Delivery)
	l.post(download.Called{Failed: fault.Later.Has(err)})
	if barred := l.transfer.barred(rec, err); barred != nil || err != nil {
		return barred
	}
	if t := l.transfer; t.relays != t.Client && t.senderWithdrawn(ctx) {
		return errOtherKey
	}
	l.looked.Store(new(time.Now()))
	return nil
}
