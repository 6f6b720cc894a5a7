package seeded

import (
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"baton/internal/core/geometry"
	"baton/internal/lab/seeded/world"
	"baton/internal/lab/workload"
)

// stormLasts is how long faults begin for, and the most that one lasts.
const stormLasts = 20 * time.Second

var randomFaults = Scenario{
	Name: "random", About: "a small network with random links, packages, faults and lies",
	work: randomWork, prepare: (*Network).storm, limit: 10 * time.Minute,
	goals: func(net *Network) error {
		if err := net.repairedWithin(10*time.Minute, net.Deliveries...); err != nil {
			net.Breakf("%w", err)
		} else if err := net.settles(); err != nil {
			net.Breakf("%w", err)
		}
		return nil
	},
}

func pick[T any](rng *rand.Rand, among ...T) T { return among[rng.IntN(len(among))] }

func randomWork(seed uint64) workload.Workload {
	rng := rand.New(rand.NewPCG(seed, 3))
	w := plain(seed, pick(rng, 6, 8, 12, 20), 1+rng.IntN(3))
	if len(w.Relays) > 8 {
		w.Relays[0].DiskBytes = pick[int64](rng, 1e6, 10e6, 1e9)
	}
	trip := func(bytes float64) workload.Trip {
		mbit := max(pick(rng, 2.0, 10, 50, 200, 1000), bytes*8/30e6)
		return workload.Trip{
			Line: workload.Line{Region: rng.IntN(3), Mbit: mbit, Queue: time.Duration(pick(rng, 20, 50, 250, 800)) * time.Millisecond},
			At:   time.Duration(rng.Int64N(int64(stormLasts / 2))),
		}
	}
	for range 1 + rng.IntN(3) {
		bytes := math.Floor(1e4 * math.Pow(6000, math.Sqrt(rng.Float64())))
		d := workload.Delivery{Bytes: int64(bytes), Sender: trip(bytes)}
		for range 1 + rng.IntN(2) {
			d.Recipients = append(d.Recipients, trip(bytes))
		}
		if rng.IntN(3) == 0 { // several stripes, which otherwise take gigabytes
			g := geometry.Geometry{
				ListingBytes: pick[int64](rng, 80, 300_000), ContentBytes: d.Bytes, PieceBytes: pick(rng, 96, 256) << 10,
				Data: pick(rng, 4, 16), Parity: 3, StripeRows: pick(rng, 4, 16),
			}
			d.Geometry = &g
		}
		w.Deliveries = append(w.Deliveries, d)
	}
	w.Keep = pick(rng, 0, w.Keep)
	return w
}

// storm plans the faults. Those that lose copies for good strike fewer relays than a lot
// has holders, and all others pass. So every transfer must succeed.
func (net *Network) storm() {
	rng := net.Rand
	net.forbidGrudges()
	net.eachUser(func(l *world.Line) { l.Loss, l.Cubic = pick(rng, 0, 0, 0.005, 0.03), rng.IntN(3) == 0 })
	soon := func() time.Duration { return time.Duration(rng.Int64N(int64(stormLasts))) }
	// Most faults wait for a transfer to come some way, often nearly to its end.
	sometime := func(do func()) {
		if t := pick(rng, net.Transfers...); rng.IntN(4) > 0 {
			t.at(pick(rng, 0.01, rng.Float64(), rng.Float64(), 0.9, 0.99), do)
		} else {
			net.After(soon(), do)
		}
	}
	passing := func(begin, end func()) {
		lasts := pick(rng, soon(), soon()/20)
		sometime(func() { net.passing(lasts, begin, end) })
	}
	order, lost := rng.Perm(len(net.Relays)), rng.IntN(workload.Copies)
	for _, i := range order[:lost] {
		r, lie := net.Relays[i], pick(rng, Lies...)
		sometime(pick(rng, r.Kill, r.Vanish, r.Freeze, func() { r.Lie = lie }, func() { r.Lie = lie }, func() { net.rotAll(r) }))
	}
	for range rng.IntN(12) {
		r, t := net.Relays[pick(rng, order[lost:]...)], pick(rng, net.Transfers...)
		n, factor := pick(rng, r.Node, t.Node, pick(rng, net.Records...)), pick(rng, 0.1, 0.01)
		again := func() {
			if t.Started {
				t.Restart()
			}
		}
		switch rng.IntN(10) {
		case 0:
			passing(pick(rng, r.Kill, r.Vanish), r.Restart)
		case 1:
			passing(pick(rng, t.Kill, t.Vanish), again)
		case 2:
			passing(n.Freeze, n.Thaw)
		case 3:
			passing(func() { n.Scale(factor) }, func() { n.Scale(1 / factor) })
		case 4:
			passing(func() { n.Side = 1 }, func() { n.Side = 0 })
		case 5:
			passing(func() { r.HalfHidden = true }, func() { r.HalfHidden = false })
		case 6:
			passing(func() { r.FailWrites(true) }, func() { r.FailWrites(false) })
		case 7:
			sometime(func() { net.cutOffAThird(soon()) })
		case 8:
			passing(func() { r.DiskRate = diskRate / 1000 }, func() { r.DiskRate = diskRate })
		case 9:
			if rng.IntN(3) == 0 {
				sometime(t.Of.cancel)
			}
		}
	}
}

// cancel releases a delivery in mid-flight. Its users give up a while later.
func (d *Delivery) cancel() {
	if !d.confirmed {
		return
	}
	d.Release()
	d.net.After(stormLasts, func() {
		for _, t := range append(d.Recipients, d.Sender) {
			if !t.Ended {
				t.Kill()
				t.end(errors.New("the delivery was cancelled"))
			}
		}
	})
	d.cancelled = true
}

// rotAll changes one piece of each lot that a relay has signed for.
func (net *Network) rotAll(r *Relay) {
	for _, h := range r.store.holdings {
		for _, l := range h.lots {
			r.Rot(h.of, l.index, net.Rand.IntN(h.of.Geometry.LotRows(l.index)))
		}
	}
}
