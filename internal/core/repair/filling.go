package repair

import "time"

// Ready reports whether the keeper has learnt enough to answer lookups and order copies. That is so once it knows
// enough holders of every lot, whatever else it may have missed.
func (d *Duty) Ready(now time.Time) bool {
	if !d.filled && d.Complete(now) {
		d.MarkFilled(now)
	}
	return d.filled
}

// MarkFilled says that the keeper has heard all that it will.
func (d *Duty) MarkFilled(now time.Time) {
	if !d.filled {
		d.filled = true
		d.Start(now)
	}
}

// Filled is [Duty.Ready] as it last stood.
func (d *Duty) Filled() bool { return d.filled }
