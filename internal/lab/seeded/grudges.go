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
	net.healsIn(lasts)
	begin()
	net.After(lasts, end)
}

func (net *Network) healsIn(wait time.Duration) { net.healedAt = max(net.healedAt, net.Elapsed()+wait) }

// forbidGrudges adds a rule: after the last fault has passed, nothing waits that a rerun would
// finish. So a transfer that stands still is run again, and breaks the rule if it then succeeds.
func (net *Network) forbidGrudges() {
	for _, t := range net.Transfers {
		if t.Started && !t.Ended && !t.Of.cancelled && net.Elapsed()-max(net.healedAt, t.advancedAt) > forgivenWithin {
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
		link := workload.Link{Region: rng.IntN(3), Mbit: pick(rng, 5.0, 20, 100)}
		return plain(seed, pick(rng, 3, 4, 5), 1+rng.IntN(3), single(pick(rng, 1e5, 2e6, 8e6), link, link))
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

// setQuorum cuts off just enough record nodes that the others decide nothing, or ends that.
func (net *Network) setQuorum(up bool) {
	for _, n := range net.Records[net.Config.Quorum()-1:] {
		if n.Side = 3; up {
			n.Side = 0
		}
	}
}
