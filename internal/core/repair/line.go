package repair

import (
	"maps"
	"slices"
	"time"
)

// leastSuspicious is how many holders must fail together before a keeper suspects its own internet connection.
const leastSuspicious = 3

// An ownLine is what a keeper knows of its own internet connection. When that breaks, every holder looks dead.
// Relays can feign the same by falling silent together, so each kind of doubt holds repair back only once in a
// [Policy.Distrust].
type ownLine struct {
	heardAt time.Time // when another relay last answered
	fallen  int       // relays that have gone down while no relay at all has answered since their first failure

	doubtedAt, regainedAt, secondedAt time.Time
	// From partedAt to stillPartedAt, with no long break, the keeper has had work while it was partly cut off.
	partedAt, stillPartedAt time.Time
}

func (l *ownLine) fell(c *contact) {
	if c.listed && !l.heardAt.After(c.struckAt) {
		l.fallen++
	}
}

// heard notes an answer from another relay. If most have gone down since the last answer, the keeper's own line
// was probably at fault, so it asks them again before it acts.
func (d *Duty) heard(now time.Time) {
	if 2*d.ownLine.fallen > len(d.contacts) {
		for _, c := range slices.SortedFunc(maps.Values(d.down), byID) {
			d.hurry(c)
		}
		if d.mayHoldBack(&d.ownLine.regainedAt, now) {
			d.Start(now)
		}
	}
	d.ownLine.heardAt, d.ownLine.fallen = now, 0
}

// mayHoldBack reports whether last is long enough ago, and if so moves it to now.
func (d *Duty) mayHoldBack(last *time.Time, now time.Time) bool {
	if now.Sub(*last) < d.cfg.Policy.Distrust {
		return false
	}
	*last = now
	return true
}

// doubtsOwnLine reports whether the keeper should order nothing, since the fault may be its own.
func (d *Duty) doubtsOwnLine(now time.Time) bool {
	if d.mostFellSilent(now) && (d.mayHoldBack(&d.ownLine.doubtedAt, now) || now.Sub(d.ownLine.doubtedAt) < d.cfg.Policy.Young) {
		d.Start(now)
		return true
	}
	if d.ownLine.fallen > 0 { // a broken line looks like one dead holder at first
		for _, fellow := range d.Fellows() {
			if c := d.contact(fellow.ID, now); c.place >= 0 {
				d.hurry(c)
			}
		}
		return true
	}
	return now.Sub(d.ownLine.regainedAt) < d.cfg.Policy.Probe
}

// mostFellSilent reports whether most relays have just stopped answering, although the roster still lists them.
func (d *Duty) mostFellSilent(now time.Time) bool {
	if 2*len(d.down) <= len(d.contacts) {
		return false
	}
	sudden := 0
	for _, c := range d.down {
		if c.listed && now.Sub(c.downAt) < d.cfg.Policy.Young {
			sudden++
		}
	}
	return sudden >= leastSuspicious && sudden > len(d.contacts)-len(d.down)
}
