package repair

import "time"

// Tries limit a keeper's routine orders while most of them are refused. Once all uplinks are busy, eight keepers
// would otherwise offer each short lot to every relay, again and again.
const (
	// A keeper regains all its tries in this many turns.
	triesTurns = 8
	// An order that is taken gives its try back, and earns another.
	triesEarned = 2
)

// tryPrice returns the time in which a keeper regains one try.
func (d *Duty) tryPrice() time.Duration {
	return triesTurns * d.cfg.Policy.Turn / time.Duration(d.cfg.Policy.InFlight(d.cfg.Geometry))
}

// triesLeft returns for how many routine gaps the keeper may look for a relay now.
func (d *Duty) triesLeft(now time.Time) int {
	return d.cfg.Policy.InFlight(d.cfg.Geometry) - int(max(0, d.triesFullAt.Sub(now))/d.tryPrice())
}

// spendTries takes n tries, or gives them back if it is negative.
func (d *Duty) spendTries(n int, now time.Time) {
	d.triesFullAt = now.Add(max(0, d.triesFullAt.Sub(now)) + time.Duration(n)*d.tryPrice())
}
