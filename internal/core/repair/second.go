package repair

import (
	"maps"
	"slices"
	"time"

	"baton/internal/core/identity"
)

// Seconded takes the holders that each fellow named in answer to one lookup.
//
// A keeper that can't reach a quarter of its contacts, though the roster has them, is probably
// the one that is cut off. It then counts those that most answers name, for one [Policy.Young]
// or until the roster drops them. It never names them itself, so the word can't go round.
func (d *Duty) Seconded(answers [][]identity.ID, now time.Time) {
	silent := slices.DeleteFunc(slices.SortedFunc(maps.Values(d.down), byID), func(c *contact) bool { return !c.listed })
	if len(silent) < max(leastSuspicious, len(d.contacts)/4) {
		return
	}
	for _, c := range silent {
		naming := 0
		for _, named := range answers {
			if slices.Contains(named, c.relay.ID) {
				naming++
			}
		}
		if 2*naming > len(answers) {
			c.secondedAt = now
			d.touchAll(c)
		}
	}
}

// isAway reports whether c's copies are out of the count for its silence.
func (c *contact) isAway() bool { return c.isDown() && c.secondedAt.IsZero() }
