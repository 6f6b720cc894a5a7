package repair

import (
	"time"

	"baton/internal/core/placement"
)

// A cohort is the lots of one delivery that lost a holder within one grace.
//
// One that is larger than churn explains is a wave: a region has lost its power, say. The
// links may then need hours to make it good, and its holders often return. A holder that
// leaves alone seldom does, so the few lots that lose one meanwhile go ahead of the wave.
// The gaps that a keeper finds when it starts are one cohort too.
type cohort struct {
	began time.Time
	lots  int
}

// fell notes that a lot has just lost a source, or has been found short.
func (d *Duty) fell(l *shortage, now time.Time) {
	if d.cohort == nil || now.Sub(d.cohort.began) >= d.cfg.Policy.Grace {
		d.cohort = &cohort{began: now}
	}
	if l.cohort != d.cohort {
		l.waved = l.waved || l.cohort != nil && d.isWave(l.cohort)
		l.cohort = d.cohort
		d.cohort.lots++
	}
}

// isWave is false among few volunteers, where any one of them has that many lots.
func (d *Duty) isWave(c *cohort) bool {
	return 100*c.lots > behindPercent*d.cfg.Geometry.Lots() && len(d.roster.Within(d.cfg.Holders).Volunteers().Keys) > placement.Window
}

// An urgency is the class of an order. A relay may refuse one and still take a higher one.
type urgency int

const (
	waveRoutine urgency = iota
	waveEndangered
	routine
	endangered
)

func (u urgency) inWave() bool { return u < routine }

// urgency leaves a wave's lot in the wave, except for the next copy once a further holder
// has left alone and endangered it.
func (d *Duty) urgency(l *shortage, gap Gap) urgency {
	switch fresh := !d.isWave(l.cohort); {
	case gap.Endangered && fresh:
		return endangered
	case gap.Endangered:
		return waveEndangered
	case fresh && !l.waved:
		return routine
	default:
		return waveRoutine
	}
}

// A room is how many more orders may be under way. A wave has places of its own.
type room struct {
	limit       int
	wave, other int // that are taken
}

func (r *room) taken(u urgency) *int {
	if u.inWave() {
		return &r.wave
	}
	return &r.other
}

// takes reports whether a gap may be ordered. Endangered lots may take as many places again.
func (r *room) takes(u urgency) bool {
	if u == endangered || u == waveEndangered {
		return *r.taken(u) < 2*r.limit
	}
	return *r.taken(u) < r.limit
}
