package repair

import (
	"maps"
	"slices"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/roster"
)

// silent returns the contacts that are down although the roster lists them, if they are at least an eighth of all
// contacts. It is then probably the keeper that is cut off. A standby comes first for no lot, so its mistakes cost less,
// and it is the one that must see through keepers that lie. It needs a quarter.
func (d *Duty) silent() []*contact {
	part := 8
	if d.self >= roster.FirstKeepers {
		part = 4
	}
	least := max(leastSuspicious, len(d.contacts)/part)
	if len(d.down) < least {
		return nil
	}
	silent := slices.DeleteFunc(slices.SortedFunc(maps.Values(d.down), byID), func(c *contact) bool { return !c.listed })
	if len(silent) < least {
		return nil
	}
	return silent
}

// takesWord reports whether the keeper is partly cut off, and has been for less than one [Policy.Distrust]. For
// that long it believes the other keepers. They may lie, so from then on it goes by its own count.
func (d *Duty) takesWord(now time.Time) bool {
	if d.silent() == nil {
		return false
	}
	if now.Sub(d.ownLine.stillPartedAt) > d.cfg.Policy.Distrust {
		d.ownLine.partedAt = now
	}
	d.ownLine.stillPartedAt = now
	return now.Sub(d.ownLine.partedAt) < d.cfg.Policy.Distrust
}

// NeedsSeconding reports whether the keeper should fetch all that the other keepers know before it orders anything.
// Holders that it can't reach have never announced their lots to it.
func (d *Duty) NeedsSeconding(now time.Time) bool {
	return now.Sub(d.ownLine.secondedAt) > d.cfg.Policy.Probe && d.takesWord(now)
}

// Seconded takes the holders that each of [Duty.Workers] named in answer to a lookup of all lots. A keeper that is
// partly cut off counts the holders that most answers name, for one [Policy.Young] or until the roster drops them.
// It never names them itself, so that an unverified claim can't circulate.
func (d *Duty) Seconded(answers [][]identity.ID, now time.Time) {
	if !d.takesWord(now) {
		return
	}
	naming := map[identity.ID]int{}
	for _, named := range answers {
		for _, id := range slices.Compact(slices.SortedFunc(slices.Values(named), identity.Compare)) {
			naming[id]++
		}
	}
	for _, c := range d.silent() {
		if d.ownLine.secondedAt = now; 2*naming[c.relay.ID] > len(answers) {
			c.secondedAt = now
			d.touchAll(c)
		}
	}
}

// isAway reports whether c's copies are left out of the count because c does not answer.
func (c *contact) isAway() bool { return c.isDown() && c.secondedAt.IsZero() }
