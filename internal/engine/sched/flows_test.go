package sched_test

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/engine/tuning"
	"baton/internal/lab/seeded/world"
)

// A lasting is a transfer that goes on, and perhaps a change of route 20 s into it.
type lasting struct {
	name string
	trial
	longer time.Duration
	others int // users who fetch from the same relays, as fast as those go
}

func giving(mbit float64) func(*world.World, int) world.Line {
	return func(_ *world.World, i int) world.Line {
		return world.Line{Region: i % 3, Up: mbit * 1e6, Down: mbit * 1e6}
	}
}

func lossy(l *world.Line) { l.Loss, l.Cubic = 0.02, true }

var lastings = []lasting{
	{"unequal-5", trial{line: with(line(5), func(l *world.Line) { l.Queue = 250 * time.Millisecond }), relayOf: unequal}, 0, 0},
	{"unequal-20", trial{line: line(20), relayOf: unequal}, 0, 0},
	{"unequal-50", trial{line: line(50), relayOf: unequal}, 0, 0},
	{"unequal-200", trial{line: line(200), relayOf: unequal}, 0, 0},
	{"unequal-1000", trial{line: line(1000), relayOf: unequal}, 0, 0},
	{"far-50", trial{line: line(50)}, 0, 0},
	{"slow-holders", trial{line: line(50), relayOf: giving(1.2)}, 0, 0},
	{"slow-holders-new-route", trial{line: line(50), relayOf: giving(1.2)}, 10 * time.Millisecond, 0},
	{"lossy-cubic", trial{line: with(line(50), lossy)}, 0, 0},
	{"lossy-cubic-new-route", trial{line: with(line(50), lossy)}, 10 * time.Millisecond, 0},
	{"cubic-50", trial{line: with(line(50), func(l *world.Line) { l.Cubic = true }), relayOf: unequal}, 0, 0},
	{"busy-holders", trial{line: line(20), relays: 24, relayOf: giving(10)}, 0, 4},
}

// A steady is how a transfer went over some time.
type steady struct {
	share, flows float64 // of the line; busy on average
	sent         float64 // onto the line, with what it dropped, for each byte that crossed it
	frames       float64 // events for each MB
}

func (r *rig) watch(lasts time.Duration) (s steady) {
	offered := func() (sum int64) {
		for _, relay := range r.servers {
			up, _ := relay.node.Carried()
			sum += up
		}
		return sum
	}
	_, crossed := r.node.Carried()
	kept, sent, steps := r.user.s.Totals().Kept+r.node.Unread(), offered(), r.user.steps
	for range lasts / time.Second {
		if err := r.world.Run(time.Second, nil); err != nil {
			r.t.Fatal(err)
		}
		s.flows += float64(r.user.s.Busy()) / lasts.Seconds()
	}
	gained := float64(r.user.s.Totals().Kept + r.node.Unread() - kept)
	_, after := r.node.Carried()
	s.share, s.frames = gained/lasts.Seconds()/world.PayloadRate(r.line.Down), float64(r.user.steps-steps)/gained*1e6
	s.sent = float64(offered()-sent) / float64(after-crossed)
	return s
}

func (l lasting) start(tb testing.TB, seed uint64, push bool) *rig {
	l.bytes, l.push = int64(1800*world.PayloadRate(l.line.Down)), push
	r := newRig(tb, seed, l.trial)
	r.world.After(20*time.Second, func() { r.node.Lengthen(l.longer) })
	for i := range l.others {
		r.push = false
		r.newUser(r.world.Add(fmt.Sprint("other", i), with(line(50), func(l *world.Line) { l.Region = i % 3 })))
	}
	return r
}

// BenchmarkLasting gives, in modelled time, the first two minutes of a long transfer.
func BenchmarkLasting(b *testing.B) {
	for _, way := range []string{"pull", "push"} {
		for _, l := range lastings {
			b.Run(way+"/"+l.name, func(b *testing.B) {
				var first, turn, later steady
				l.runs = way == "pull"
				for seed := range uint64(b.N) {
					r := l.start(b, seed+1, way == "push")
					first, turn, later = first.plus(r.watch(20*time.Second)), turn.plus(r.watch(40*time.Second)), later.plus(r.watch(60*time.Second))
				}
				runs := float64(b.N)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(100*first.share/runs, "%to-20s")
				b.ReportMetric(100*turn.share/runs, "%to-60s")
				b.ReportMetric(100*later.share/runs, "%to-120s")
				b.ReportMetric(later.flows/runs, "flows")
				b.ReportMetric(later.frames/runs, "steps/MB")
				if way == "pull" && l.others == 0 {
					b.ReportMetric(later.sent/runs, "sent/crossed")
				}
			})
		}
	}
}

func (s steady) plus(t steady) steady {
	return steady{s.share + t.share, s.flows + t.flows, s.sent + t.sent, s.frames + t.frames}
}

// Every pong is slower on the new route, as if the line were full.
func TestALongerRouteIsNotTakenForAQueue(t *testing.T) {
	for _, l := range lastings {
		for _, way := range []string{"pull", "pull-in-runs", "push"} {
			if l.longer == 0 {
				continue
			}
			t.Run(l.name+"/"+way, func(t *testing.T) {
				t.Parallel()
				l := l // each way changes its own
				l.runs = way == "pull-in-runs"
				r := l.start(t, 7, way == "push")
				r.watch(time.Minute)
				if later := r.watch(time.Minute); later.share < 0.85 {
					t.Errorf("it uses %.2f of the link, with %.0f flows", later.share, later.flows)
				}
			})
		}
	}
}

// At its bound, a download used to close a flow for each that it dialled, and soon dial that one again.
func TestADownloadAtItsBoundKeepsItsConnections(t *testing.T) {
	t.Parallel()
	const conns = 200
	r := newRig(t, 2, trial{bytes: 1e9, line: line(1000), runs: true, relays: 32, conns: conns, memory: 60 << 20, relayOf: alike})
	if r.run(); r.node.Dials > 2*conns {
		t.Errorf("it dialled %d times for %d connections", r.node.Dials, conns)
	}
}

// A router also counts the connections that are closing, and those of calls.
func TestIdleFlowsDoNotFillTheBound(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, trial{bytes: 3e9, line: line(1000), runs: true, relays: 32, conns: tuning.UserConns, memory: 60 << 20, relayOf: alike})
	for range 8 {
		if r.watch(time.Second); r.user.s.Conns() > tuning.UserConns-32 {
			t.Fatalf("it has %d connections for %d busy flows", r.user.s.Conns(), r.user.s.Busy())
		}
	}
}

func TestFurtherFlowsKeepToTheirBound(t *testing.T) {
	t.Parallel()
	const relays, further, gauges = 16, 40, 3
	r := newRig(t, 2, trial{bytes: 300e6, line: line(1000), relays: relays, further: further, relayOf: alike})
	if r.run(); r.node.PeakConns < relays+further || r.node.PeakConns > relays+further+gauges {
		t.Errorf("it had %d connections to %d relays", r.node.PeakConns, relays)
	}
}

func alike(*world.World, int) world.Line { return world.Line{Region: 1, Up: 300e6, Down: 300e6} }

func TestAQueueThatWasTakenForALongerRouteIsFoundOut(t *testing.T) {
	t.Parallel()
	r := lasting{trial: trial{line: line(20), relays: 12, relayOf: alike, runs: true}}.start(t, 1, false)
	r.watch(5 * time.Second) // the first flows keep the queue at its limit
	r.user.s.MistakeRoute()
	r.watch(time.Minute)
	if flows := r.watch(20 * time.Second).flows; flows > 20 {
		t.Errorf("it keeps %.0f flows on 20 Mbit/s", flows)
	}
}
