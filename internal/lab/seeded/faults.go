package seeded

import (
	"errors"
	"slices"
	"time"

	"baton/internal/engine/hold"
	"baton/internal/lab/seeded/world"
	"baton/internal/lab/workload"
)

// aMinute is one delivery that needs a minute at each end.
func aMinute(seed uint64) workload.Workload {
	from, to := workload.Line{Region: int(seed % 3), Mbit: 100}, workload.Line{Region: int(seed / 3 % 3), Mbit: 100}
	return plain(seed, 60, 3, single(61*from.PayloadRate(), from, to))
}

// holders returns the relays that have a lot of a delivery in some state, in a random order.
func (d *Delivery) holders(state hold.State) (holders []*Relay) {
	for _, r := range d.net.Relays {
		if h := r.store.byID[d.ID]; h != nil && r.Running() && slices.ContainsFunc(h.lots, func(l *lot) bool { return l.state == state }) {
			holders = append(holders, r)
		}
	}
	d.net.Rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	return holders
}

// signers returns the running relays that have signed for a lot.
func (d *Delivery) signers(lot int) []*Relay {
	return slices.DeleteFunc(d.Holders(lot), func(r *Relay) bool { return r.State(d, lot) != hold.Signed || r.Frozen() })
}

func (net *Network) cutOffAThird(lasts time.Duration) {
	for _, i := range net.Rand.Perm(len(net.Relays))[:len(net.Relays)/3] {
		net.strike(workload.Fault{Kind: workload.CutOff, Node: i, For: lasts})
	}
}

// repairedWithin plays on until every lot has its copies again.
func (net *Network) repairedWithin(limit time.Duration, deliveries ...*Delivery) error {
	short := func(d *Delivery) bool {
		for lot := range d.Geometry.Lots() {
			if d.HandedOff && !d.Released && len(d.signers(lot)) < d.Copies {
				return true
			}
		}
		return false
	}
	for end := net.Elapsed() + limit; slices.ContainsFunc(deliveries, short); {
		if net.Elapsed() >= end || net.Run(time.Second, nil) != nil {
			return miss(false, "some lot is still short after %v", limit)
		}
	}
	return nil
}

// faultScenarios each stand for a way in which transfers once went wrong.
var faultScenarios = []Scenario{
	{
		Name: "late-holders", About: "near the end of an upload four holders slow to a tenth, and another dies",
		work: aMinute,
		prepare: func(net *Network) {
			d := net.Deliveries[0]
			d.Sender.at(0.95, func() {
				holders := d.holders(hold.Filling)
				holders[0].Vanish()
				for _, r := range holders[1:5] {
					r.Scale(0.1)
				}
			})
		},
		goals: within(1.2, 1.1, 0.05),
	},
	{
		Name: "frozen-holder", About: "a holder freezes near the end of the upload, and another near the end of the download",
		work: aMinute,
		prepare: func(net *Network) {
			d := net.Deliveries[0]
			d.Sender.at(0.9+0.1*net.Rand.Float64(), func() { d.holders(hold.Filling)[0].Freeze() })
			d.Recipients[0].at(0.9+0.1*net.Rand.Float64(), func() { d.holders(hold.Signed)[0].Freeze() })
		},
		goals: within(1.2, 1.1, 0.05),
	},
	{
		Name: "crawling-holder", About: "one holder falls to a hundredth of its link, which must cost the others nothing",
		work: aMinute,
		prepare: func(net *Network) {
			d := net.Deliveries[0]
			d.Sender.at(0.3, func() { d.holders(hold.Filling)[0].Scale(0.01) })
		},
		goals: within(1.15, 1.05, 0.05),
	},
	{
		Name: "third-cut-off", About: "a third of the relays are cut off for 40 s while 20 recipients download",
		work: func(seed uint64) workload.Workload {
			lines := slices.Repeat([]workload.Line{{Mbit: 20}, {Region: 1, Mbit: 20}, {Region: 2, Mbit: 20}}, 7)
			return slower(plain(seed, 60, 3, single(240e6, lines...)))
		},
		prepare: func(net *Network) {
			net.Deliveries[0].Recipients[0].at(0.2, func() { net.cutOffAThird(40 * time.Second) })
		},
		goals: within(1.15, 1.15, 0.15),
	},
	{
		Name: "short-tunnels", About: "a proxy cuts each of a sender's connections after 60 kB",
		work: func(seed uint64) workload.Workload {
			return plain(seed, 30, 3, single(100e6, workload.Line{Mbit: 100}))
		},
		prepare: func(net *Network) {
			net.eachUser(func(l *world.Line) { l.CutAfter = 60e3 })
			net.Transfers[0].Timeout = 30 * time.Second
		},
		mayFail: true, limit: 20 * time.Minute,
		goals: func(net *Network) error {
			t := net.Transfers[0]
			return errors.Join(miss(t.Ended, "the send neither ends nor times out"),
				miss(t.StreamOut < 200e6, "it pushes %d MB for a package of 100", t.StreamOut/1e6))
		},
	},
	{
		Name: "busy-relays", About: "twelve fast senders fill eight relays, which must then be left with no buffer pinned",
		work: func(seed uint64) workload.Workload {
			return slower(plain(seed, 8, 3, slices.Repeat([]workload.Delivery{single(100e6, workload.Line{Mbit: 200})}, 12)...))
		},
		goals: func(net *Network) error { return errors.Join(within(anyStretch, anyStretch, 0.15)(net), net.settles()) },
	},
	{
		Name: "full-uplinks", About: "twenty recipients ask for three times the relays' uplink, and then four senders begin",
		work: func(seed uint64) workload.Workload {
			lines := slices.Repeat([]workload.Line{{Mbit: 100}, {Region: 1, Mbit: 100}, {Region: 2, Mbit: 100}}, 7)
			w := plain(seed, 24, 3, single(120e6, lines...))
			for i := range 4 {
				w.Deliveries = append(w.Deliveries, single(40e6, workload.Line{Region: i % 3, Mbit: 100}))
				w.Deliveries[i+1].Sender.At = 20 * time.Second
			}
			for i := range w.Relays {
				w.Relays[i].Mbit = []float64{10, 20, 20, 60}[i%4]
			}
			return w
		},
		goals: func(net *Network) error { return net.sharesWell(0.85) }, // so short a run spends much of its time on handshakes
	},
	{
		Name: "rotten-last-copy", About: "a lot's other holders die, and a piece of the last copy rots",
		work: aMinute,
		prepare: func(net *Network) {
			d := net.Deliveries[0]
			net.when(func() bool { return d.Sender.Ended }, func() {
				holders := d.signers(1)
				holders[0].Rot(d, 1, 2)
				for _, r := range holders[1:] {
					r.Kill()
				}
			})
		},
		goals: func(net *Network) error {
			return errors.Join(within(1.15, 1.1, 0.05)(net), net.repairedWithin(2*time.Minute, net.Deliveries...))
		},
	},
	{
		Name: "repair-under-senders", About: "senders fill every link, and then two of a lot's three holders die",
		work: func(seed uint64) workload.Workload {
			flood := single(1e9, workload.Line{Mbit: 200})
			flood.Sender.At = 10 * time.Second
			return slower(plain(seed, 12, 3, single(20e6, workload.Line{Mbit: 200}), flood, flood, flood, flood))
		},
		mayFail: true, limit: 30 * time.Second,
		goals: func(net *Network) error {
			d := net.Deliveries[0]
			if !d.HandedOff {
				return errors.New("the first delivery is not handed off")
			}
			for _, r := range d.signers(0)[:2] {
				r.Kill()
			}
			return net.repairedWithin(90*time.Second, d)
		},
	},
	{
		Name: "dismissed-holder", About: "a holder is frozen until it has been replaced, and must then sign no spare copy",
		work: aMinute,
		prepare: func(net *Network) {
			d, r := net.Deliveries[0], net.Relays[0]
			d.Sender.at(0.2, func() {
				if r.Freeze(); r.Used() == 0 {
					r.Breakf("holds nothing, so the scenario shows nothing")
				}
				net.After(25*time.Second, r.Thaw)
			})
		},
		goals: func(net *Network) error {
			d, missed := net.Deliveries[0], within(1.15, 1.05, 0.05)(net)
			for lot := range d.Geometry.Lots() {
				holders := d.Holders(lot)
				missed = errors.Join(missed, miss(len(holders) <= d.Copies || !slices.Contains(holders, net.Relays[0]), "it keeps a spare copy of lot %d", lot))
			}
			return missed
		},
	},
	{
		Name: "moving-holders", About: "during a download the first holders die, two every 40 s, so that only new ones have the lots",
		work: func(seed uint64) workload.Workload {
			return plain(seed, 40, 3, single(800e6, workload.Line{Mbit: 200}, workload.Line{Mbit: 10, Queue: 250 * time.Millisecond}))
		},
		prepare: func(net *Network) {
			net.Deliveries[0].Recipients[0].at(0.01, func() {
				for i, r := range net.Relays[:28] {
					net.After(time.Duration(i/2)*40*time.Second, r.Kill)
				}
			})
		},
		goals: within(1.25, 1.05, 0.05),
	},
	{
		Name: "late-relay", About: "one of three relays never answers the roll, and a fourth joins after the last piece",
		work: func(seed uint64) workload.Workload { return plain(seed, 4, 1, single(5e6, workload.Line{Mbit: 100})) },
		prepare: func(net *Network) {
			net.Relays[0].Lie = SkipsRoll
			net.After(0, net.Relays[1].Kill)
			net.Transfers[0].Trip.At = 15 * time.Second
			net.After(25*time.Second, net.Relays[1].Restart)
		},
		limit: 5 * time.Minute,
	},
	{
		Name: "liars", About: "one relay tells each of the lies",
		work: aMinute,
		prepare: func(net *Network) {
			for i, lie := range Lies {
				net.Relays[i].Lie = lie
			}
		},
		goals: within(1.5, 1.15, 0.15),
	},
}

// settles is the goal that each honest relay soon has a moment without any buffer.
func (net *Network) settles() error {
	busy := slices.Clone(net.Relays)
	for range 300 {
		busy = slices.DeleteFunc(busy, func(r *Relay) bool { return r.Memory == 0 || r.Lie != Honest || r.Frozen() })
		if len(busy) == 0 || net.Run(time.Second, nil) != nil {
			return nil
		}
	}
	return miss(false, "%s still has %d bytes in buffers", busy[0].Name, busy[0].Memory)
}
