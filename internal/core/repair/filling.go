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

// MarkFilled says that the keeper has gathered all the knowledge of holders that it is going to get.
func (d *Duty) MarkFilled(now time.Time) {
	if !d.filled {
		d.filled = true
		d.Start(now)
	}
}

// Filled returns the last result of [Duty.Ready], without checking again.
func (d *Duty) Filled() bool { return d.filled }
