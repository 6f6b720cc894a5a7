package hold

import (
	"time"

	"baton/internal/core/wire"
)

const (
	// round is how long one measurement of the uplink takes.
	round = time.Second
	// The best round is remembered for one to two times this long. The line may have slowed since, or that round's
	// peer been in the same house.
	remembered = 30 * round
)

// A meter measures the uplink by the bytes that peers acknowledge, in rounds, for as long as turns are granted.
type meter struct {
	since   time.Time // when this round began
	acked   int64     // at that time
	asked   bool      // a [Measure] job is under way
	granted [wire.Endangered + 1]int

	best, earlierBest float64
	bestSince         time.Time
}

// A side is one of the two parties that the gate keeps apart.
type side int

const (
	repairSide side = iota
	usersSide
	sides
)

func sideOf(priority wire.Priority) side {
	if priority.Repairs() {
		return repairSide
	}
	return usersSide
}

// A flow is what the outlet did in one round. Its rates are in bytes a second.
type flow struct {
	acked   float64
	granted [sides]float64
	due     [sides]float64 // the parts of a full line; both are 0 unless both sides wanted bytes
	held    bool           // turns were held to the declared rate
}

func (f flow) isContested() bool { return f.due[usersSide] > 0 }

func (f flow) allGranted() float64 { return f.granted[repairSide] + f.granted[usersSide] }

// noteTurn counts a turn's bytes, and has the round ended if its time is up.
func (m *Machine) noteTurn(priority wire.Priority, bytes int) {
	meter := &m.outlet.meter
	if meter.granted[priority] += bytes; !meter.asked && m.now.Sub(meter.since) >= round {
		meter.asked = true
		m.out.Add(Measure{})
	}
}

// endRound returns the flow of the round that ends now, or the zero flow if the outlet was idle for much of it.
func (o *outlet) endRound(now time.Time, acked int64) (f flow) {
	meter := &o.meter
	if took := now.Sub(meter.since); took < 2*round {
		f = flow{acked: float64(acked-meter.acked) / took.Seconds(), due: o.parts(), held: !o.strictUntil.IsZero()}
		for priority, bytes := range meter.granted {
			f.granted[sideOf(wire.Priority(priority))] += float64(bytes) / took.Seconds()
		}
	}
	if now.Sub(meter.bestSince) >= remembered {
		meter.best, meter.earlierBest, meter.bestSince = 0, meter.best, now
	}
	meter.best = max(meter.best, f.acked)
	meter.since, meter.acked, meter.asked = now, acked, false
	clear(meter.granted[:])
	return f
}

// MeasuredUplink returns the most that the uplink has carried in a second, in bytes. It looks back over up to a minute
// of serving, and is 0 at first. The line was at least that fast, and no faster if it was full then.
func (m *Machine) MeasuredUplink() float64 {
	return max(m.outlet.meter.best, m.outlet.meter.earlierBest)
}
