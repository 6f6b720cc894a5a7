package seeded

import (
	"slices"

	"baton/internal/core/roster"
)

// follow takes a roster, and announces to each keeper that is new or has restarted.
func (r *Relay) follow(next *roster.Roster) {
	if r.roster == next {
		return
	}
	r.roster = next
	for _, h := range r.store.holdings {
		if h.signed.Len() > 0 {
			r.announce(h)
		}
	}
}

// announceSoon is for a holding whose record has changed.
func (r *Relay) announceSoon(h *holding) {
	h.seq++
	if !h.announcing {
		h.announcing = true
		r.After(r.net.Config.Timers.Debounce, func() {
			h.announcing, h.told = false, h.told[:0]
			r.announce(h)
		})
	}
}

func (r *Relay) announce(h *holding) {
	for _, entry := range h.of.keepers(r.roster) {
		if slices.Contains(h.told, entry.Boot) || h.of.Released {
			continue
		}
		h.told = append(h.told, entry.Boot)
		to := r.net.relays[entry.ID]
		c, _ := r.probed(h.of, nil)
		attended := r.attended(h)
		r.exchange(to, recordBytes, func() int {
			if h.of.Released {
				return askBytes
			}
			d := to.keeper.duty(h.of)
			if attended {
				d.NoteSender()
			}
			d.note(c, d.Announced(r.ID, c.record, r.net.Now()))
			return askBytes
		}, func(answered bool) {
			if !answered {
				r.After(keeperTimeout, func() {
					h.told = slices.DeleteFunc(h.told, func(boot roster.Boot) bool { return boot == entry.Boot })
					r.announce(h)
				})
			}
		})
	}
}

// keepers remembers its last answer, since nearly all relays have the same roster.
func (d *Delivery) keepers(r *roster.Roster) []roster.Relay {
	if r != d.rankedOn {
		d.rankedOn, d.ranked = r, r.Keepers(d.ID)
	}
	return d.ranked
}
