package chaos

import (
	"context"
	"slices"
	"sync"
	"time"

	"baton/internal/lab/rig/history"
)

// watchEvery is shorter than it takes to fill a lot and give it up.
const watchEvery = 25 * time.Millisecond

// A diskSnapshot is what a relay's disk held at the last look.
type diskSnapshot struct {
	looked time.Time
	// signed has the lots of each delivery of which the relay has ever had a file.
	signed map[string][]int
}

// watchLots keeps noting what the relays' disks hold, until it is stopped.
func (l *lab) watchLots(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	for _, m := range l.relays {
		watchers.Go(func() {
			for ; ctx.Err() == nil; sleep(ctx, watchEvery) {
				m.locked(m.noteLots)
			}
		})
	}
	return func() {
		cancel()
		watchers.Wait()
	}
}

// noteLots puts in the history what has changed since the last look. It needs the
// machine locked, since an open folder would keep the disk from being unmounted.
func (m *machine) noteLots() error {
	if !m.isRelay() {
		return nil
	}
	since := m.lots.looked
	m.lots.looked = time.Now()
	now := map[string][]int{}
	for _, file := range m.lotFiles() {
		if _, seen := m.lots.signed[file.delivery]; !seen {
			m.lots.signed[file.delivery] = nil
			m.lab.history.Add(history.Event{Seen: &history.Seen{Node: m.name, Delivery: file.delivery}})
		}
		if file.signed {
			now[file.delivery] = append(now[file.delivery], file.lot)
		}
	}
	for delivery, was := range m.lots.signed {
		if !slices.Equal(was, now[delivery]) {
			m.lots.signed[delivery] = now[delivery]
			m.lab.history.Add(history.Event{Start: since, Holding: &history.Holding{Node: m.name, Delivery: delivery, Lots: now[delivery]}})
		}
	}
	return nil
}
