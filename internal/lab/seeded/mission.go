package seeded

import (
	"errors"
	"time"

	"baton/internal/lab/workload"
)

// The goals of the mission.
const (
	missionSends, missionReceives = 1.015, 1.01
	missionSurplus                = 0.02 // copies beyond k, as a share of the lots
	missionTail                   = 3 * time.Minute
	// A user who comes back has bytes move so soon, and ends within so many times what the rest needs.
	resumesWithin, resumedStretch = 10 * time.Second, 1.02
	mostConns                     = 512
)

var missionScenarios = []Scenario{
	{
		Name: "mission", About: "a delivery of true size among 2,000 busy relays that come and go, in coarse bytes; 20 seeds in a row have all sizes",
		work:  func(seed uint64) workload.Workload { return coarsened(workload.Mission(seed, 0)) },
		limit: workload.ForGood, goals: missionGoals,
	},
	{
		Name: "mission-fine", About: "the same in true bytes, which checks the coarse ones; seeds 17 to 20 have 50 GB",
		work:  func(seed uint64) workload.Workload { return workload.Mission(seed, 0) },
		limit: workload.ForGood, goals: missionGoals,
	},
	{
		Name: "mission-receives", About: "only the receives of mission, from where a send would have put the package",
		work:    func(seed uint64) workload.Workload { return coarsened(workload.Mission(seed, 0)) },
		prepare: func(net *Network) { net.Deliveries[0].skipSend() },
		limit:   workload.ForGood, goals: missionGoals,
	},
	interrupted("mission-killed", "the same, with each user's program killed at 90% and run again at once", 0),
	interrupted("mission-away", "the same, with each user away for ten hours at 90%", 10*time.Hour),
}

func missionGoals(net *Network) (missed error) {
	for _, t := range net.Transfers {
		trip, most := t.trip(), missionReceives
		if t.Sends() {
			most = missionSends
			missed = errors.Join(missed, miss(trip.Tail <= missionTail, "%s is safe %v after its last byte", t.Name, trip.Tail))
		}
		if r := trip.Resumed; r != nil {
			missed = errors.Join(missed, miss(r.MovesAfter <= resumesWithin, "%s moves bytes again only after %v", t.Name, r.MovesAfter),
				miss(r.Stretch() <= resumedStretch, "%s takes %.3f times what its rest needs", t.Name, r.Stretch()))
		} else {
			missed = errors.Join(missed, miss(trip.Stretch() <= most, "%s has a stretch of %.3f, not %.3f", t.Name, trip.Stretch(), most))
		}
		missed = errors.Join(missed, miss(t.PeakConns <= mostConns, "%s has %d connections", t.Name, t.PeakConns))
	}
	d := net.Deliveries[0]
	surplus := float64(d.surplus) / float64(d.Geometry.Lots())
	return errors.Join(missed, miss(surplus <= missionSurplus, "copies beyond k are made for %.1f%% of the lots", 100*surplus))
}

// A Resumed is how a transfer went after its program was run again.
type Resumed struct {
	// MovesAfter is how long it took until pieces moved, and Wait until the end.
	MovesAfter, Wait time.Duration
	// Needs is the line's time for what had not crossed it.
	Needs time.Duration

	at time.Duration
}

// Stretch returns the wait over the need.
func (r *Resumed) Stretch() float64 { return float64(r.Wait) / float64(r.Needs) }

func interrupted(name, about string, away time.Duration) Scenario {
	const share = 0.9
	return Scenario{
		Name: name, About: about, limit: workload.ForGood, goals: missionGoals,
		work: func(seed uint64) workload.Workload { return coarsened(workload.Mission(seed, 2*away)) },
		prepare: func(net *Network) {
			for _, t := range net.Transfers {
				t.at(share, func() {
					t.Kill()
					net.After(away, func() {
						t.resumed = &Resumed{at: net.Elapsed(), Needs: t.Trip.Needs(int64((1 - share) * float64(t.Of.bytes())))}
						t.Restart()
					})
				})
			}
		},
	}
}
