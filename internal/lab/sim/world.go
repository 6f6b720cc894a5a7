package sim

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/core/admission"
	"baton/internal/core/network"
	"baton/internal/core/repair"
)

// epoch is the clock's reading at the start of a run.
var epoch = time.Unix(0, 0)

type world struct {
	Scenario
	*fleet
	timers network.Timers
	policy repair.Policy

	now       time.Duration
	turn      int  // counts ticks, from 1
	published bool // the roster is new in this tick

	gate    admission.Gate
	waiting []*job
	jobs    []*job // admitted and not released
	fills   [classes][]*fill

	totals totals
	report Report
}

// Run plays a scenario. It calls watch, if not nil, with each sample as it is
// taken. If ctx ends first, it returns the report so far along with the error.
func Run(ctx context.Context, s Scenario, watch func(Sample)) (*Report, error) {
	if err := s.validate(); err != nil {
		return nil, err
	}
	w := &world{Scenario: s, timers: network.DefaultTimers(s.TimeScale), report: Report{Scenario: s}}
	w.policy = repair.NewPolicy(w.timers)
	// A record node drops a silent relay, and keepers hear of it at their next check-in.
	w.fleet = newFleet(&w.Scenario, w.timers.RelayDown+w.timers.CheckIn, rand.New(rand.NewPCG(s.Seed, 0)))
	if err := w.populate(); err != nil {
		return nil, err
	}
	for w.turn = 1; w.now < s.Duration; w.turn++ {
		if err := context.Cause(ctx); err != nil && w.now > 0 {
			w.report.Scenario.Duration = w.now
			return w.finish(), err
		}
		if err := w.step(); err != nil {
			return nil, err
		}
		w.now += s.Tick
		w.watchOutages()
		if w.every(s.Duration / samples) {
			if sample := w.sample(); watch != nil {
				watch(sample)
			}
		}
	}
	return w.finish(), nil
}

// every reports whether a period ends with this tick.
func (w *world) every(period time.Duration) bool { return w.turn%max(1, int(period/w.Tick)) == 0 }

func (w *world) step() error {
	w.churn(w.now)
	w.startOutages()
	if w.published = w.every(2 * w.timers.CheckIn); w.published {
		w.publish()
		if err := w.release(); err != nil {
			return err
		}
	}
	if w.turn == 1 || w.every(admission.Patience/2) {
		w.admit()
	}
	inParallel(w.jobs, (*job).decide)
	for _, d := range w.jobs {
		w.accept(d)
	}
	w.carry()
	return nil
}

func inParallel(jobs []*job, do func(*job)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), len(jobs)) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < len(jobs); i = int(next.Add(1)) - 1 {
				do(jobs[i])
			}
		})
	}
	workers.Wait()
}

// preloadBatch deliveries are placed at once, on one roster.
const preloadBatch = 10

// populate makes the jobs. Those of a standing load start out handed off, at
// all ages, as far as admission lets them in.
func (w *world) populate() error {
	jobs, standing := w.Jobs, len(w.Jobs) == 0
	if standing {
		jobs = w.workload(w.rng)
	}
	for i, j := range jobs {
		d, err := w.newJob(j)
		if err != nil {
			return err
		}
		if !standing || w.decideOffer(d, w.load()) != nil {
			w.waiting = append(w.waiting, d)
			continue
		}
		d.releaseAt = time.Duration(w.rng.Float64() * float64(w.Hold))
		if i < showcases {
			d.releaseAt = min(showcaseAt, w.Duration/4)
		}
		w.jobs = append(w.jobs, d)
	}
	for batch := range slices.Chunk(w.jobs, min(preloadBatch, 1+len(jobs)/30)) {
		inParallel(batch, (*job).preload)
		for _, d := range batch {
			w.claim(d, 1)
		}
		w.publish()
	}
	return nil
}

// claim takes the space of d's signed copies, or with sign -1 gives it back.
func (w *world) claim(d *job, sign int64) {
	for i := range d.stripes {
		for _, c := range d.stripes[i].copies {
			if c.signed {
				w.all[c.relay].Free -= sign * d.stripes[i].lotBytes
			}
		}
	}
}

func (w *world) load() (load admission.Load) {
	for _, d := range w.jobs {
		backlog, endangered := d.backlog()
		load.Stored += admission.Stored(d.g, w.Copies)
		load.Lots += d.g.Lots()
		load.Backlog += backlog
		load.Endangered += endangered
	}
	return load
}

func (w *world) decideOffer(d *job, load admission.Load) error {
	offer := admission.Offer{ID: d.id, Geometry: d.g, Copies: w.Copies, Time: d.offered.Milliseconds()}
	return w.gate.Decide(offer, load, w.roster, epoch.Add(w.now))
}

// mostAsking bounds the waiting senders that ask in one round. The rest would be
// refused too, since room is held for the first.
const mostAsking = 4

func (w *world) admit() {
	asked := 0
	w.waiting = slices.DeleteFunc(w.waiting, func(d *job) bool {
		if asked == mostAsking || w.decideOffer(d, w.load()) != nil {
			asked = min(asked+1, mostAsking)
			return false
		}
		d.cut()
		d.upload = &upload{placer: d.newPlacer()}
		d.tally.admitted = w.now
		w.jobs = append(w.jobs, d)
		return true
	})
}

// release ends the deliveries whose time is up, and the lost ones. Under a
// standing load, each is offered again.
func (w *world) release() error {
	for _, d := range w.jobs {
		if d.over = d.lost || d.held && w.now >= d.releaseAt && len(d.recipients) == 0; !d.over {
			continue
		}
		for _, f := range d.ended {
			d.settle(f)
		}
		w.claim(d, -1)
		w.collect(d)
		w.report.noteEnd(d)
		if len(w.Jobs) > 0 {
			continue
		}
		again, err := w.newJob(d.Job)
		if err != nil {
			return err
		}
		w.waiting = append(w.waiting, again)
	}
	w.jobs = slices.DeleteFunc(w.jobs, func(d *job) bool { return d.over })
	return nil
}

func (w *world) startOutages() {
	for _, o := range w.Outages {
		if o.At >= w.now && o.At < w.now+w.Tick {
			w.report.Outages = append(w.report.Outages, OutageReport{Outage: o, usual: w.totals.usualBacklog(), Relays: w.strike(o, w.now)})
		}
	}
}

// watchOutages notes when the backlog of an outage is back to half as much
// again as before it.
func (w *world) watchOutages() {
	for i := range w.report.Outages {
		o := &w.report.Outages[i]
		if o.Recovery > 0 || w.now <= o.At+w.silence+2*w.Tick {
			continue
		}
		backlog := w.load().Backlog
		if o.Backlog = max(o.Backlog, backlog); backlog <= o.usual*3/2 {
			o.Recovery = w.now - w.Tick - o.At
		}
	}
}
