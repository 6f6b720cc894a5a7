package roster

// A Shortage says how badly a network lacks room: so many lots in each [Severe] are to get no third copy.
type Shortage int

// The least and the greatest [Shortage].
const (
	NoShortage Shortage = 0
	Severe     Shortage = 16
)

// Hits reports whether lot is to get no third copy. Such lots are spread evenly over each stripe, and a worse
// shortage only adds to them.
func (s Shortage) Hits(lot int) bool {
	const stride = 7 // has no factor in common with Severe
	return Shortage(lot*stride)%Severe < s
}

// Shortage returns how badly the network lacks room. A part of a roster has the answer of the whole.
func (r *Roster) Shortage() Shortage { return r.shortage }

// ShortOfRoom reports whether the network has promised more than its relays can hold.
func (r *Roster) ShortOfRoom() bool { return r.shortage != NoShortage }

// WithShortage returns r, or a copy of it, for which [Roster.Shortage] is s.
func (r *Roster) WithShortage(s Shortage) *Roster {
	if s == r.shortage {
		return r
	}
	return &Roster{relays: r.relays, index: r.index, contested: r.contested, shortage: s}
}
