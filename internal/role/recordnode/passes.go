package recordnode

import "time"

const (
	// rechecks is how many passes may come in one period, while something is wrong.
	rechecks = 10
	// An early pass waits until the last has taken no more than one part in this many of the time.
	dutyParts = 5
)

// An alarm counts the deliveries in trouble.
type alarm struct {
	warned int // by the keepers' word
	found  int // by the node's own verdicts
}

// passes says when a judge passes over which deliveries. It takes all once in a period. In between it
// takes those in trouble, or all if there is more trouble than at the last pass, or than it has found.
type passes struct {
	period     time.Duration
	last, full time.Time     // when the last pass began, and the last over all
	took       time.Duration // by the last pass; the judge sets it
	alarm      alarm         // when that began
}

// next reports whether a pass begins now, and whether it is over all deliveries.
func (p *passes) next(now time.Time, a alarm) (due, all bool) {
	rested := now.Sub(p.last) >= dutyParts*p.took
	if now.Sub(p.full) < p.period && (a == alarm{} || !rested) {
		p.alarm = alarm{min(p.alarm.warned, a.warned), min(p.alarm.found, a.found)}
		return false, false
	}
	spreads := a.warned > a.found || a.warned > p.alarm.warned || a.found > p.alarm.found
	inTheWay := now.Sub(p.full) >= p.period-p.took // of the next pass over all
	if all = spreads || inTheWay; all {
		p.full = now
	}
	p.last, p.alarm = now, a
	return true, all
}
