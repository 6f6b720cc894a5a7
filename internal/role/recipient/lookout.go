package recipient

import (
	"context"
	"time"

	"baton/internal/core/record"
	"baton/internal/engine/download"
	"baton/internal/system/wait"
)

// A download reads its record again after half the time that it has run, within these
// bounds. So a quick one pays nothing, and a long one a read a minute.
const firstLook, longestLook = 5 * time.Second, time.Minute

// A lookout ends a download whose recipient has been revoked. Relays know nothing
// of that, and go on serving whoever has a ticket.
type lookout struct {
	*tasks
	transfer *transfer
	looked   time.Time
}

func newLookout(ctx context.Context, t *transfer) *lookout {
	return &lookout{newTasks(ctx), t, time.Now()}
}

func (l *lookout) start() {
	began := time.Now()
	l.spawn(func(ctx context.Context) {
		for wait.Sleep(ctx, min(max(time.Since(began)/2, firstLook), longestLook)) == nil {
			if err := l.look(ctx); err != nil {
				l.transfer.host.Post(download.Ended{Err: err})
				return
			}
		}
	})
}

// finish looks a last time, unless it has just done so.
func (l *lookout) finish(ctx context.Context) error {
	if l.stop(); time.Since(l.looked) < firstLook {
		return nil
	}
	return l.look(ctx)
}

// look returns why the download must end. Record nodes that are away end none.
func (l *lookout) look(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, firstLook)
	defer cancel()
	rec, err := l.transfer.Records.Read(ctx, l.transfer.Delivery)
	if err != nil {
		return nil //nolint:nilerr // the next look may tell
	}
	if me, _ := rec.Recipient(l.transfer.Home.Key.ID()); me.State == record.Revoked {
		_, err = l.transfer.standing(rec)
		return err
	}
	l.looked = time.Now()
	return nil
}
