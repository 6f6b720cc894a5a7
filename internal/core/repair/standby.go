package repair

import (
	"time"

	"baton/internal/core/roster"
)

// The first keepers work: they probe every holder, and have the first turns. The others stand by. A standby counts the
// same copies from the holders' own announcements and its own roster, and has its turn for every gap. But it probes
// only a sample of the holders that seem well, until it has a reason to step in.

// samplesAmong returns how many of so many holders a standby probes in each [Policy.Audit], or in each [Policy.Probe]
// while it is blind. That decides how long keepers that lie can hide bad holders from it.
func samplesAmong(holders int) int {
	const least, most, part = 2, 8, 8
	return min(max(holders/part, least), most)
}

// standsBy reports whether this keeper only samples the holders.
func (d *Duty) standsBy() bool { return d.self >= roster.FirstKeepers && d.worksUntil.IsZero() }

// onlySamples reports whether this keeper stands by, and waits for no answer that changes what c counts for.
func (d *Duty) onlySamples(c *contact) bool {
	return d.standsBy() && !c.isDown() && !c.repairing && c.proofDue.IsZero() && !c.reported && !c.distrusted() && c.forfeited.Len() == 0
}

// Workers returns the other keepers that work. Only their word says that a holder answers.
func (d *Duty) Workers() []roster.Relay {
	fellows := d.Fellows()
	if d.Keeping() && d.self < roster.FirstKeepers {
		return fellows[:min(len(fellows), roster.FirstKeepers-1)]
	}
	return fellows[:min(len(fellows), roster.FirstKeepers)]
}

// samplePeriod returns the mean time between a standby's probes of c, which a working keeper probes once a period.
func (d *Duty) samplePeriod(c *contact, period time.Duration) time.Duration {
	round := d.cfg.Policy.Audit
	if d.blind {
		if d.isKeeper(c.relay.ID) { // only its silence can show that this keeper must take its place
			return period
		}
		round = d.cfg.Policy.Probe
	}
	return max(period, round*time.Duration(len(d.contacts))/time.Duration(samplesAmong(len(d.contacts))))
}

// stepIn makes a standby probe every holder for one [Policy.Distrust], or for one round if that is longer.
func (d *Duty) stepIn(now time.Time) {
	stoodBy := d.standsBy()
	_, round := d.Watched()
	if d.worksUntil = now.Add(max(d.cfg.Policy.Distrust, round)); stoodBy {
		d.watchCloser(now)
	}
}

// stepInForSilence is called when an order of this keeper is taken. If a listed relay is down too, the working keepers
// have let their turns pass for what only a probe shows. Silence alone is no reason to step in, since it grows with
// the network's load.
func (d *Duty) stepInForSilence(now time.Time) {
	for _, c := range d.down {
		if c.listed && c.lots.Len() > 0 {
			d.stepIn(now)
			return
		}
	}
}

// ahead returns how many keepers come before this one for a short lot. All that work come before all that stand by.
func (d *Duty) ahead(l *shortage) int {
	lot := l.lot
	if g := d.cfg.Geometry; l.sources == 0 && rebuildsJointly(d.roster) { // or several keepers would each order a reading
		lot = g.Lot(g.Stripe(lot), 0)
	}
	if l.ranked != d.ranked || l.rankedAs != lot {
		before, peers := 0, d.keepers[:min(len(d.keepers), roster.FirstKeepers)]
		if d.self >= roster.FirstKeepers {
			before, peers = roster.FirstKeepers, d.keepers[roster.FirstKeepers:]
		}
		l.ahead, l.ranked, l.rankedAs = before+Turn(d.cfg.Delivery, lot, peers, &d.keepers[d.self]), d.ranked, lot
	}
	return l.ahead
}
