package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/placement"
	"baton/internal/core/repair"
)

// A job is one delivery, from its offer to its release. In the deciding part of
// a tick all jobs run at once: each reads the world and changes only itself.
type job struct {
	Job
	w        *world
	rng      *rand.Rand
	id       delivery.ID
	g        geometry.Geometry
	patience time.Duration // with a fill that has no source

	offered, handedOff, releaseAt time.Duration
	held                          bool // it has been handed off
	lost, over                    bool

	stripes []stripe
	// holders has the stripes of each relay that the keepers count on. Each
	// entry is one provider record.
	holders        map[relayIndex][]int32
	started, ended []*fill

	upload     *upload // nil once it is handed off
	recipients []recipient
	keeping
	tally tally
}

type stripe struct {
	index    int
	lotBytes int64
	seeded   int64 // of each lot, by the sender
	kept     bool  // the sender is done with it
	copies   []lotCopy

	dirty  bool
	danger int
	gaps   []gap
}

type lotCopy struct {
	relay  relayIndex
	column uint8
	signed bool
	first  bool // the sender placed it before the roll call
}

func (w *world) newJob(j Job) (*job, error) {
	g, err := geometry.Plan(listingBytes, j.Bytes)
	if err != nil {
		return nil, err
	}
	d := &job{
		Job: j, w: w, g: g, offered: w.now, patience: w.policy.Patience(g),
		rng: rand.New(rand.NewPCG(w.rng.Uint64(), 0)), holders: map[relayIndex][]int32{},
	}
	fillRandom(d.id[:], d.rng)
	return d, nil
}

const listingBytes = 1000

func (d *job) cut() {
	d.stripes = make([]stripe, d.g.Stripes())
	for i := range d.stripes {
		d.stripes[i] = stripe{index: i, lotBytes: d.g.LotBytes(d.g.Lot(i, 0))}
	}
}

// decide is the job's part of a tick.
func (d *job) decide() {
	for _, f := range d.ended {
		d.settle(f)
	}
	d.ended = d.ended[:0]
	d.follow()
	if d.upload != nil {
		d.send()
	}
	if !d.lost {
		d.repair()
	}
}

// pick returns one more holder for a lot. A relay that has gone unnoticed
// refuses the connection, which costs no time worth a tick.
func (d *job) pick(p *placement.Placer, lot int) (relayIndex, error) {
	for {
		relay, err := p.Pick(lot)
		if index := indexOf(relay.ID); err != nil || d.w.all[index].alive {
			return index, err
		}
		p.Drop(lot, relay.ID)
		p.Exclude(relay.ID)
	}
}

func (d *job) addCopy(s *stripe, c lotCopy) {
	s.copies = append(s.copies, c)
	d.holders[c.relay] = append(d.holders[c.relay], int32(s.index))
}

// start begins a copy on target, from the lot's signed holders.
func (d *job) start(s *stripe, column int, target relayIndex, c class) *fill {
	f := &fill{delivery: d, stripe: s, column: column, class: c, target: target, need: s.lotBytes, began: d.w.now}
	for _, other := range s.copies {
		if int(other.column) == column && other.signed && d.w.all[other.relay].listed {
			f.addSource(other.relay)
		}
	}
	d.addCopy(s, lotCopy{relay: target, column: uint8(column), first: !s.kept})
	d.started = append(d.started, f)
	return f
}

// settle takes the outcome of a fill.
func (d *job) settle(f *fill) {
	s, done := f.stripe, f.moved == f.need
	at := slices.IndexFunc(s.copies, func(c lotCopy) bool { return c.relay == f.target && int(c.column) == f.column && !c.signed })
	switch {
	case at < 0:
	case done:
		s.copies[at].signed = true
	case f.keeper == nil || d.w.all[f.target].alive: // a keeper learns of a death only later
		s.copies = slices.Delete(s.copies, at, at+1)
	}
	if !done || f.rebuild || len(s.gaps) > 0 {
		d.touch(s)
	}
	if f.keeper == nil {
		d.settleOwn(f, done)
	} else {
		d.settleOrder(f, done)
	}
}

// view returns the copies of each lot in s, as the keepers know them.
func (d *job) view(s *stripe) [][]repair.Copy {
	w := d.w
	s.copies = slices.DeleteFunc(s.copies, func(c lotCopy) bool {
		r := &w.all[c.relay]
		return !r.listed && (!c.signed || w.now >= r.noticeAt+w.policy.Grace)
	})
	if d.columns == nil {
		d.columns = make([][]repair.Copy, d.g.Width())
	}
	for i := range d.columns {
		d.columns[i] = d.columns[i][:0]
	}
	for _, c := range s.copies {
		r, state := &w.all[c.relay], repair.Held
		if !r.listed {
			state = repair.Away
		} else if !c.signed {
			state = repair.Filling
		}
		d.columns[c.column] = append(d.columns[c.column], repair.Copy{Volunteer: r.Volunteer, State: state})
	}
	return d.columns
}
