package seeded

import (
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"baton/internal/lab/workload"
)

// manyHolders is one recipient of a crowd of 40, among relays that have only its share of their uplinks.
func manyHolders() Scenario {
	const share, mostStretch, mostDials = 90, 1.1, 2500
	rush := Rush{Punch: 0.75, For: 40 * time.Second}
	rush.Crowds = workload.Crowds{Relays: 600, Packages: 1, Recipients: 40, Bytes: 20e9, Mbit: 1000, Lead: workload.Gathering}
	s := rush.Scenario().Under(share)
	whole := s.work
	s.Name, s.About = "receive-many-holders", "a recipient of 1 Gbit/s needs all of some 370 slow holders, and must not churn its connections"
	s.work = func(seed uint64) workload.Workload {
		w := whole(seed)
		d := &w.Deliveries[0]
		d.Recipients, d.Crowd, w.TimeScale = d.Recipients[:1], d.Recipients[1:], workload.TimeScale
		for i := range d.Crowd {
			d.Crowd[i].At = workload.ForGood
		}
		return w
	}
	s.goals = func(net *Network) error {
		t := net.Deliveries[0].Recipients[0]
		stretch := net.watch(rush.For)(t)
		return errors.Join(slow(stretch <= mostStretch, "it has a stretch of %.3f, not %.1f", stretch, mostStretch),
			miss(t.Dials <= mostDials, "it dials %d times, not %d", t.Dials, mostDials))
	}
	return s
}

// manyLossyHolders has more holders than can each have a few flows, on a line that needs every flow.
func manyLossyHolders() Scenario {
	const mostStretch = 1.8 // with all the connections that it may have, each of which is slow
	s, line := lossy("receive-lossy-many", true), workload.Line{Mbit: 400}
	s.About = "lossy-cubic at 400 Mbit/s among 300 relays: no connection may stay with a holder that has no work"
	s.work = func(seed uint64) workload.Workload { return plain(seed, 300, 1, single(2e9, line, line)) }
	s.goals = within(anyStretch, mostStretch, 0.05)
	return s
}

// starvedCrush is the workload "crush-small" on computers that are full.
var starvedCrush = Scenario{
	Name: "crush-starved", About: "crush-small, in which a third of the relays wait for a core a third of the time",
	work: func(seed uint64) workload.Workload {
		w, _ := workload.Named("crush-small", seed) // the name is one of its own
		return w
	},
	prepare: func(net *Network) {
		for i := 0; i < len(net.Relays); i += 3 {
			net.Relays[i].Starve(700*time.Millisecond, 1400*time.Millisecond)
		}
	},
}

// mainSend is the send of the workload "main-job", which is placed for its crowd. The crowd never comes.
var mainSend = Scenario{
	Name: "send-main-job", About: "the send of main-job alone: 20 GB at 1 Gbit/s, to hundreds of 2,000 relays that come and go",
	work: func(seed uint64) workload.Workload {
		w, _ := workload.Named("main-job", seed) // the name is one of its own
		d := &w.Deliveries[0]
		d.Recipients, d.Crowd = nil, d.Recipients
		for i := range d.Crowd {
			d.Crowd[i].At = workload.ForGood
		}
		return w
	},
}

// manySends has two sends for each relay, of 9 MB on average.
func manySends(name string, relays int) Scenario {
	const within, smallest, largest, skew = 10 * time.Second, 1e6, 44e6, 1.3
	uplinks, sends := []float64{8, 30, 8, 100, 8, 30, 8}, 2*relays
	return Scenario{
		Name: name, About: "small sends begin together, and fill the uplinks of slow relays of which half are outbound-only",
		work: func(seed uint64) workload.Workload {
			rng, w := rand.New(rand.NewPCG(seed, 0)), plain(seed, relays, 3)
			w.DownOverUp = 4
			for i := range w.Relays {
				w.Relays[i].Mbit, w.Relays[i].OutboundOnly = uplinks[i%len(uplinks)], i%2 == 1
			}
			for i := range sends {
				d := single(smallest*math.Pow(largest/smallest, math.Pow(rng.Float64(), skew)), workload.Line{Region: i % 3, Mbit: 20})
				d.Sender.At = within * time.Duration(i) / time.Duration(sends)
				w.Deliveries = append(w.Deliveries, d)
			}
			return w
		},
	}
}
