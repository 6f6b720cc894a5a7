package chaos

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"baton/internal/lab/rig/history"
	"baton/internal/lab/rig/load"
)

// leastAllowed leaves a restricted delivery k holders when k-1 have gone for good.
const leastAllowed = 2*copies - 1

// watchEvery is shorter than it takes to fill a lot and give it up.
const watchEvery = 25 * time.Millisecond

// restriction shuts out one of the regions over which `baton dev up` deals the relays.
// If that leaves too few that are reachable, it names the first volunteers.
func (l *lab) restriction() (r load.Restriction) {
	for i, m := range l.relays {
		if i%3 != 2 && !m.outboundOnly {
			r.Allowed = append(r.Allowed, m.name)
		}
	}
	if r.Flags = []string{"--regions", "americas,europe"}; len(r.Allowed) >= leastAllowed {
		return r
	}
	file := filepath.Join(l.work, "volunteers")
	r = load.Restriction{Flags: []string{"--volunteers", file}}
	var names strings.Builder
	for i, m := range l.relays[:leastAllowed] {
		r.Allowed = append(r.Allowed, m.name)
		fmt.Fprintf(&names, "volunteer-%d\n", i)
	}
	l.check(os.WriteFile(file, []byte(names.String()), 0o644))
	return r
}

// watchLots notes which relays have files of which deliveries, until it is stopped.
func (l *lab) watchLots(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	for _, m := range l.relays {
		watchers.Go(func() {
			for seen := map[string]bool{}; ctx.Err() == nil; sleep(ctx, watchEvery) {
				m.locked(func() error { // an open folder would keep the disk from being unmounted
					for _, file := range m.lotFiles() {
						if !seen[file.delivery] {
							seen[file.delivery] = true
							l.history.Add(history.Event{Seen: &history.Seen{Node: m.name, Delivery: file.delivery}})
						}
					}
					return nil
				})
			}
		})
	}
	return func() {
		cancel()
		watchers.Wait()
	}
}
