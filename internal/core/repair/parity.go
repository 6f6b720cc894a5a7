package repair

import (
	"slices"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/roster"
)

// A rebuild fails for many reasons that pass, and for one that does not: the sender's parity is bad. A relay that has
// found that refuses a further order for the lot, and says why. Only that answer lets a lot rest.

// maxRebuilds is how many volunteers must say that the sender's parity is bad, before that is believed. It is also how
// many rebuilds may fail before their relays are asked.
const maxRebuilds = 3

// A rebuilding is a keeper's memory of a lot's rebuilds.
type rebuilding struct {
	unasked   []identity.ID // the relays whose rebuilds have failed, and that have had no order since
	asking    bool          // they get the next orders
	badFor    []string      // the volunteers that say the parity is bad
	restUntil time.Time     // the end of the rest that follows
}

// rebuildFailed notes a rebuild that c has dropped or is late with.
func (d *Duty) rebuildFailed(l *shortage, c *contact, now time.Time) {
	if l.unasked = append(l.unasked, c.relay.ID); len(l.unasked) >= maxRebuilds {
		l.asking, l.turns = true, &wait{from: now.Add(d.cfg.Policy.Turn), parked: true}
	}
}

// nextToAsk returns a relay whose rebuild of the lot has ended in failure, if it is time to ask those.
func (d *Duty) nextToAsk(l *shortage) (roster.Relay, bool) {
	for l.asking && len(l.unasked) > 0 {
		id := l.unasked[0]
		l.unasked = l.unasked[1:]
		relay, listed := d.roster.Get(id)
		if c := d.contacts[id]; listed && (c == nil || c.contactStatus() == contactStatus{} && !c.filling.Has(l.lot)) {
			return relay, true
		}
	}
	l.asking = false
	return roster.Relay{}, false
}

// rebuildTaken notes that a relay has taken a rebuild. If it was asked again, its failure had another reason.
func (l *shortage) rebuildTaken() {
	if l.asking {
		l.unasked, l.asking = nil, false
	}
}

// parityIsBad takes a volunteer's word for that.
func (d *Duty) parityIsBad(l *shortage, volunteer string, now time.Time) {
	if !slices.Contains(l.badFor, volunteer) {
		l.badFor = append(l.badFor, volunteer)
	}
	if len(l.badFor) >= max(maxRebuilds, d.cfg.Copies) {
		l.rebuilding = rebuilding{restUntil: now.Add(d.cfg.Policy.GiveUp)}
	}
}
