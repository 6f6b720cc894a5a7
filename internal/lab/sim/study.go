package sim

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
)

// Collusion returns the scenario in which one volunteer in a hundred works
// against one delivery, from its upload to its release a week later. Whatever its
// size, the upload takes as long as 6 TB do at 1 Gbit/s.
func Collusion(relays int, bytes int64) Scenario {
	s := Peak(relays)
	s.Tick, s.Largest = time.Minute, 0
	const upload = 48_000 * time.Second
	s.Jobs = []Job{{Bytes: bytes, Bandwidth: max(1, bytes/int64(upload/time.Second)), Target: true}}
	s.Duration = s.Hold + upload*5/4
	s.Hostility = Hostility{Colluders: relays / 100, Tactics: []Tactic{Boast, Hoard, Creep, Shirk, Stall, Withhold}}
	return s
}

// Blockade returns the peak load, with one volunteer and one user in a hundred
// trying to keep everyone else out. It is coarse, since it is run twice for a week.
func Blockade(relays, deliveries int) Scenario {
	s := Peak(relays)
	s.Tick, s.Coarse, s.Deliveries = 2*time.Minute, 8, deliveries
	s.Hostility = Hostility{Colluders: relays / 100, Users: max(1, deliveries/100)}
	s.Tactics = []Tactic{Boast, Hoard, Creep, Shirk, Stall, Withhold, SayFull, Pester, Trickle, Fill, Wedge, Squat, Crumble, Pad, Reserve, Flood}
	return s
}

// Absence returns the peak load, with a share of the relays away for ten hours.
// They go after two hours, and the run ends two hours after their return.
func Absence(relays int, share float64) Scenario {
	s := Peak(relays)
	s.Tick, s.Duration = time.Minute, 14*time.Hour
	s.Outages = []Outage{{At: 2 * time.Hour, Share: share, For: 10 * time.Hour}}
	return s
}

// Shock returns the peak load, of whose relays a share vanish for good after six hours. By then, repair has its usual
// backlog. The churn goes on for a further day.
func Shock(relays int, share float64) Scenario {
	s := Peak(relays)
	s.Tick, s.Duration = 2*time.Minute, 30*time.Hour
	s.Outages = []Outage{{At: 6 * time.Hour, Share: share}}
	return s
}

// RunAll plays the scenarios side by side, and returns their reports in order.
func RunAll(ctx context.Context, scenarios []Scenario, done func(*Report)) ([]*Report, error) {
	reports, finished := make([]*Report, len(scenarios)), make(chan *Report, len(scenarios))
	runs, ctx := errgroup.WithContext(ctx)
	runs.SetLimit(runtime.GOMAXPROCS(0))
	var err error
	go func() {
		defer close(finished)
		for i, s := range scenarios {
			runs.Go(func() (err error) {
				if reports[i], err = Run(ctx, s, nil); err == nil {
					finished <- reports[i]
				}
				return err
			})
		}
		err = runs.Wait()
	}()
	for r := range finished {
		done(r)
	}
	return reports, err
}
