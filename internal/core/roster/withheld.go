package roster

// Withheld has the Withheld of each entry in a list, in their order. It goes beside the
// list, where an earlier release ignores it: an entry has a fixed number of fields.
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
