package wire

// A Priority orders the work of a busy relay, most pressing last.
type Priority int

// The priorities.
const (
	Handoff    Priority = iota // holders filling a new lot
	Wave                       // a lot that fell short together with many others
	WaveSecond                 // one of those that has one holder left
	Repair                     // a lot that is short
	Receiving                  // a recipient
	Endangered                 // a lot close to loss
)

// Repairs reports whether work of priority p may use what a relay keeps for repair.
func (p Priority) Repairs() bool {
	return p.Yields() || p == Repair || p == Endangered
}

// Yields reports whether work of priority p gives way to all other repair.
func (p Priority) Yields() bool { return p == Wave || p == WaveSecond }

// Priority returns that of the order's pulls. Of a wave, only
// the rebuilds of a stripe that is close to loss go first.
func (o MendOrder) Priority() Priority {
	switch {
	case o.Endangered && (!o.InWave || len(o.Peers) == 0):
		return Endangered
	case o.Endangered:
		return WaveSecond
	case o.InWave:
		return Wave
	default:
		return Repair
	}
}
