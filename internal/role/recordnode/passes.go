package recordnode

import "time"

const (
	// rechecks is how many passes may come in one period, while something is wrong.
	rechecks = 10
	// An early pass waits until the last pass has taken at most 1/dutyParts of the time since it began.
	dutyParts = 5
)

// An alarm counts the deliveries in trouble.
type alarm struct {
	warned int // as the keepers report
	found  int // by the node's own verdicts
}

// passes schedules a judge's passes over the deliveries. Once in each period, a pass covers all deliveries. In
// between, a pass covers those in trouble. It covers all if the keepers report more trouble than at the last pass,
// or more than the judge has found.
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
