package roster

import "baton/internal/core/delivery"

// Takes reports whether r's program can hold and keep a delivery of a format.
func (r *Relay) Takes(format delivery.Format) bool { return r.OnlyUpTo == 0 || format <= r.OnlyUpTo }

// Taking returns the relays that can hold and keep a delivery of a format. For that delivery, no others exist.
// Unless a relay is too old, the result is r itself.
func (r *Roster) Taking(format delivery.Format) *Roster {
	if format <= delivery.Format2 { // no older relay gets on a roster
		return r
	}
	return r.part(partKey{format: format}, func(relay *Relay) bool { return relay.Takes(format) })
}

// Outdated holds the [Relay.OnlyUpTo] of each entry in a list. It travels as [Withheld] does.
type Outdated []delivery.Format

// OutdatedOf returns nil if no relay is outdated.
func OutdatedOf(relays []Relay) (o Outdated) {
	for i := range relays {
		if relays[i].OnlyUpTo != 0 {
			o = append(append(o, make(Outdated, i-len(o))...), relays[i].OnlyUpTo)
		}
	}
	return o
}

// Fill puts the formats back into the list that they came with.
func (o Outdated) Fill(relays []Relay) {
	for i := range min(len(o), len(relays)) {
		relays[i].OnlyUpTo = o[i]
	}
}
