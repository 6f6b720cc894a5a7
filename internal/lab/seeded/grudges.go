package seeded

import (
	"math/rand/v2"
	"time"

	"baton/internal/lab/workload"
)

// forgivenWithin is how long a transfer may stand still once the last fault has passed.
const forgivenWithin = 90 * time.Second

// passing makes a fault that lasts for some time.
func (net *Network) passing(lasts time.Duration, begin, end func()) {
	net.faultsEndIn(lasts)
	begin()
	net.After(lasts, end)
}

func (net *Network) faultsEndIn(wait time.Duration) {
	net.faultsEndAt = max(net.faultsEndAt, net.Elapsed()+wait)
}

// forbidGrudges adds a rule: after the last fault has passed, nothing waits that a rerun would
// finish. So a transfer that stands still is run again, and breaks the rule if it then succeeds.
func (net *Network) forbidGrudges() {
	for _, t := range net.Transfers {
		if t.Started && !t.Ended && !t.Of.cancelled && net.Elapsed()-max(net.faultsEndAt, t.advancedAt) > forgivenWithin {
			t.stoodStill = true
			t.Restart()
		}
	}
	net.After(forgivenWithin/8, net.forbidGrudges)
}

// checkNoGrudge is for a transfer that has succeeded.
func (t *Transfer) checkNoGrudge() {
	if t.stoodStill {
		t.Breakf("stood still for %v after the last fault, and a rerun finished it", forgivenWithin)
	}
}

// randomPassing has so few relays that a send must return to those that have failed it.
var randomPassing = Scenario{
	Name: "random-passing", About: "three to five relays, whose faults, lies and drains all pass, most of them near the handoff",
	work: func(seed uint64) workload.Workload {
		rng := rand.New(rand.NewPCG(seed, 4))
		line := workload.Line{Region: rng.IntN(3), Mbit: pick(rng, 5.0, 20, 100)}
		return plain(seed, pick(rng, 3, 4, 5), 1+rng.IntN(3), single(pick(rng, 1e5, 2e6, 8e6), line, line))
	},
	prepare: func(net *Network) {
		rng, t := net.Rand, net.Transfers[0]
		net.SetTimeScale(pick(rng, 1, workload.TimeScale))
		net.forbidGrudges()
		soon := func() time.Duration { return time.Duration(rng.Int64N(int64(stormLasts))) }
		for range 1 + rng.IntN(4) {
			r, lie, wait, lasts := pick(rng, net.Relays...), pick(rng, Discards, Withholds, Swallows, Gulps, SkipsRoll), pick(rng, 0, soon()/20, soon()/2), soon()
			fault := pick(rng, [][2]func(){
				{func() { r.Lie = lie }, func() { r.Lie = Honest }},
				{r.Drain, r.Restart},
				{r.Kill, r.Restart},
				{r.Freeze, r.Thaw},
				{t.Freeze, t.Thaw},
				{func() { r.FailWrites(true) }, func() { r.FailWrites(false) }},
				{func() { net.setQuorum(false) }, func() { net.setQuorum(true) }},
			}...)
			t.at(pick(rng, 0.01, rng.Float64(), 0.99), func() {
				net.After(wait, func() { net.passing(lasts, fault[0], fault[1]) })
			})
		}
	},
	limit: randomFaults.limit, goals: randomFaults.goals,
}

// randomHarsh has many such faults at once, also of the sender's process, and up to two lasting liars.
var randomHarsh = Scenario{
	Name: "random-harsh", About: "five to seven near relays, of which two may lie for good, through up to twenty faults that pass",
	work: func(seed uint64) workload.Workload {
		rng, line := rand.New(rand.NewPCG(seed, 5)), workload.Line{Mbit: 1000}
		return plain(seed, pick(rng, 5, 5, 7), 1, single(pick(rng, 3e4, 2e5, 1e6), line, line))
	},
	prepare: func(net *Network) {
		rng, t := net.Rand, net.Transfers[0]
		net.SetTimeScale(pick(rng, 1, 60))
		net.forbidGrudges()
		for _, r := range net.Relays[:rng.IntN(3)] {
			r.Lie = pick(rng, Lies...)
		}
		soon := func() time.Duration {
			return time.Duration(rng.Int64N(int64(pick(rng, stormLasts/200, stormLasts/10, stormLasts))))
		}
		for i := range 4 + rng.IntN(16) {
			some := net.Relays[rng.IntN(len(net.Relays)):]
			if i > 0 && rng.IntN(3) > 0 {
				some = some[:1]
			}
			each := func(do func(*Relay)) func() {
				return func() {
					for _, r := range some {
						do(r)
					}
				}
			}
			fault := pick(rng, [][2]func(){
				{each((*Relay).Kill), each((*Relay).Restart)},
				{each((*Relay).Vanish), each((*Relay).Restart)},
				{each((*Relay).Freeze), each((*Relay).Thaw)},
				{each(func(r *Relay) { r.FailWrites(true) }), each(func(r *Relay) { r.FailWrites(false) })},
				{each(func(r *Relay) { r.Side = 1 }), each(func(r *Relay) { r.Side = 0 })},
				{t.Freeze, t.Thaw},
				{t.Kill, t.Restart},
				{func() { net.setQuorum(false) }, func() { net.setQuorum(true) }},
			}...)
			wait, lasts := soon(), soon()
			t.at(pick(rng, 0, 0.01, rng.Float64(), 0.99), func() {
				net.After(wait*time.Duration(min(i, 1)), func() { net.passing(lasts, fault[0], fault[1]) })
			})
		}
	},
	limit: randomFaults.limit,
}

// setQuorum cuts off just enough record nodes that the others decide nothing, or ends that.
func (net *Network) setQuorum(up bool) {
	for _, n := range net.Records[net.Config.Quorum()-1:] {
		if n.Side = 3; up {
			n.Side = 0
		}
	}
}
