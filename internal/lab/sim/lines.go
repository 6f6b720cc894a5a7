package sim

import (
	"slices"
	"time"

	"baton/internal/core/share"
	"baton/internal/core/wire"
)

// A line is a relay's uplink or its downlink.
type line struct {
	perTick int64
	left    int64 // of perTick, in the tick numbered turn
	turn    int
}

// room returns the bytes that l can still carry in this tick, without touching
// the last part spare of them.
func (l *line) room(turn int, spare float64) int64 {
	if l.turn != turn {
		l.turn, l.left = turn, l.perTick
	}
	return max(0, l.left-int64(float64(l.perTick)*spare))
}

// A class is a fill's priority on a busy line.
type class uint8

const (
	urgent     class = iota // last copies, and the sender's replacements
	rebuilding              // lots that have no copy
	routine                 // other repair
	handoff                 // the first copies
	wave                    // the routine repair of a wave
	classes
)

func classOf(m *share.Repair) class {
	if m.InWave && m.Precedence() == share.Routine {
		return wave
	}
	return [...]class{share.Routine: routine, share.Rebuild: rebuilding, share.LastCopy: urgent}[m.Precedence()]
}

// mostCopies bounds the sources of a fill.
const mostCopies = 6

// A fill is one copy of a lot on its way to a relay.
type fill struct {
	delivery *job
	stripe   *stripe
	ordered  bool // by a keeper, not the sender
	first    bool // it began before the sender was done with its stripe
	column   int
	class    class
	cause    cause // if it is ordered
	target   relayIndex
	sources  [mostCopies]relayIndex
	nSources int // 0 in a rebuild
	// A rebuild moves a stripe's worth of bytes for the lot that it stores.
	rebuild     bool
	joint       *[]*fill         // the rebuilds of its stripe that came in its order, if it is a rebuild
	order       wire.RepairOrder // if it is ordered
	moved, need int64
	began       time.Duration
	repairTask  share.Repair // if it is ordered
	running     bool         // its target has begun with it
	// It is refused, or found needless, by its target, or abandoned for want of a source.
	refused, needless, abandoned bool
	shirked                      bool // see [Shirk]
}

func (f *fill) lot() int { return f.delivery.g.Lot(f.stripe.index, f.column) }

// findSources looks up the holders that serve f's lot.
func (f *fill) findSources() {
	w := f.delivery.w
	f.nSources = 0
	for _, c := range f.stripe.copies {
		if int(c.column) == f.column && w.serves(&w.all[c.relay]) {
			f.addSource(c.relay)
		}
	}
}

func (w *world) serves(r *relay) bool { return r.alive && (!r.colludes || !w.tries(Withhold)) }

func (f *fill) turnToRebuild() {
	data := int64(f.delivery.g.Data)
	f.rebuild, f.moved, f.need = true, f.moved*data, f.need*data
	f.repairTask.TurnToRebuild(int(data))
}

func (f *fill) copyIfPossible() {
	if f.findSources(); f.nSources > 0 {
		f.rebuild, f.moved, f.need = false, f.moved/int64(f.delivery.g.Data), f.stripe.lotBytes
		f.repairTask.Fetch = f.need
	}
}

func (f *fill) addSource(r relayIndex) {
	if f.nSources < len(f.sources) {
		f.sources[f.nSources], f.nSources = r, f.nSources+1
	}
}

// accept has each target reserve space for its new fills, or refuse them.
func (w *world) accept(d *job) {
	for _, f := range d.started {
		if f.refused = f.shirked || !w.reserve(f); f.refused {
			d.ended = append(d.ended, f)
			continue
		}
		w.fills[f.class] = append(w.fills[f.class], f)
	}
	d.started = d.started[:0]
}

// A margin is the part of each uplink and downlink that fills must leave unused.
type margin struct{ up, down float64 }

// crowdedShare is what repair gets of an uplink that recipients would fill. Real relays must give it more, which
// scripts/bugs/loss/crowd-leaves-repair-a-third.sh checks.
const crowdedShare = 2.0 / 3

// carry moves one tick's bytes. Each class takes what the ones before it left, oldest first. But repair leaves
// users their part of an uplink, and rebuilds and routine repair leave handoffs half of a downlink.
func (w *world) carry() {
	w.trickle()
	w.recount()
	const users = 1 - crowdedShare
	w.move(urgent, margin{up: users})
	w.move(rebuilding, margin{users, 0.5})
	w.move(routine, margin{users, 0.5})
	for _, d := range w.jobs {
		d.serveRecipients()
		d.seed()
	}
	w.move(urgent, margin{})
	w.move(handoff, margin{})
	w.move(rebuilding, margin{})
	w.move(routine, margin{})
	w.move(wave, margin{})
}

// recount has the repairers count their lots' holders by the roster, and moves each fill to the class that follows.
func (w *world) recount() {
	for c := range classes {
		w.fills[c] = slices.DeleteFunc(w.fills[c], func(f *fill) bool {
			if !f.ordered {
				return false
			}
			holders, staying := f.listedHolders()
			f.repairTask.Recount(holders, staying, f.delivery.copies())
			if f.class = classOf(&f.repairTask); f.class != c {
				w.fills[f.class] = append(w.fills[f.class], f)
				w.startRepairs(&w.all[f.target])
			}
			return f.class != c
		})
	}
}

// listedHolders returns how many of the holders that f's target knows of are on the roster. Colluders always are.
func (f *fill) listedHolders() (holders, staying int) {
	holders = int(f.stripe.lots[f.column].hostile)
	staying = holders
	for _, i := range f.sources[:f.nSources] {
		r := &f.delivery.w.all[i]
		holders += one(r.listed && !r.colludes)
		staying += one(r.listed && !r.colludes && !r.Draining)
	}
	return holders, staying
}

func (w *world) move(c class, spare margin) {
	w.fills[c] = slices.DeleteFunc(w.fills[c], func(f *fill) bool {
		target := &w.all[f.target]
		over := !target.alive || f.abandoned || f.needless && f.running || f.delivery.over
		if !over && f.running {
			w.advance(f, target, spare)
		}
		if over = over || f.moved == f.need; over {
			w.unreserve(f)
			f.delivery.ended = append(f.delivery.ended, f)
		}
		return over
	})
}

func (w *world) advance(f *fill, target *relay, spare margin) {
	if f.rebuild && spare.down == 0 {
		f.copyIfPossible()
	}
	if f.sharesReading() {
		return
	}
	limit := f.need
	if !f.ordered {
		limit = f.stripe.seeded
	}
	want := min(limit-f.moved, target.down.room(w.turn, spare.down))
	if want <= 0 {
		return
	}
	got, sourced := w.draw(f, want, spare.up)
	if !sourced && f.rebuild {
		f.abandoned = true
	} else if !sourced {
		if f.findSources(); f.nSources == 0 && f.goesBack() {
			f.abandoned = true
		} else if f.nSources == 0 {
			f.turnToRebuild()
		}
	}
	f.moved, target.down.left = f.moved+got, target.down.left-got
	f.passRowsOn()
	if f.ordered {
		w.totals.noteRepair(f, got)
		target.orders.Pulled(got, w.clock())
	}
}

// draw takes up to want bytes for f from its sources' uplinks, and reports
// whether it has sources left.
func (w *world) draw(f *fill, want int64, spare float64) (got int64, sourced bool) {
	if f.rebuild {
		got, sourced = w.drawRows(f.delivery, f.stripe, want, spare)
		w.report.ReachableRepair += got
		return got, sourced
	}
	if f.class == handoff { // one piece in k comes from the sender
		got = want / int64(f.nSources+1)
	}
	target := &w.all[f.target]
	for _, i := range w.inOrder(f) {
		source := &w.all[i]
		spliced := source.outbound && target.outbound
		if w.serves(source) && (!spliced || !sourced) {
			n := w.send(source, want-got, spare, spliced)
			if got, sourced = got+n, true; f.ordered && (spliced || !source.outbound) {
				w.report.ReachableRepair += n
			}
		}
	}
	if !sourced && !f.ordered { // the sender reads the source again
		return want, true
	}
	return got, sourced
}

// drawRows takes up to want bytes of whole rows from a stripe's holders: an even
// part from each of as many lots as a row has data pieces.
func (w *world) drawRows(d *job, s *stripe, want int64, spare float64) (got int64, sourced bool) {
	var taken [256]int64
	var seen [256]bool
	each, lots := (want+int64(d.g.Data)-1)/int64(d.g.Data), 0
	draw := func(spliced bool) {
		for _, c := range s.copies {
			source := &w.all[c.relay]
			if !w.serves(source) || source.outbound != spliced || spliced && seen[c.column] {
				continue
			}
			if !seen[c.column] {
				seen[c.column], lots = true, lots+1
			}
			n := w.send(source, min(each-taken[c.column], want-got), spare, spliced)
			taken[c.column], got = taken[c.column]+n, got+n
		}
	}
	if draw(false); lots < d.g.Data {
		draw(true)
	}
	if lots < d.g.Data {
		return 0, false
	}
	return got, true
}
