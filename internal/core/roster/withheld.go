package roster

// Withheld holds the [Relay.Withheld] of each entry in a list, in the same order. An entry has a fixed number of
// fields, so the figures are sent beside the list, where an earlier version ignores them.
type Withheld []int64

// WithheldOf returns nil if no relay withholds anything.
func WithheldOf(relays []Relay) (w Withheld) {
	for i := range relays {
		if relays[i].Withheld > 0 {
			w = append(append(w, make(Withheld, i-len(w))...), relays[i].Withheld)
		}
	}
	return w
}

// Fill puts the figures back into the list that they came with.
func (w Withheld) Fill(relays []Relay) {
	for i := range min(len(w), len(relays)) {
		relays[i].Withheld = w[i]
	}
}
