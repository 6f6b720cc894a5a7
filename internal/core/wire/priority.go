package wire

// A Priority orders the work of a busy relay, most pressing last.
type Priority int

// The priorities.
const (
	Handoff    Priority = iota // holders filling a new lot
	Wave                       // a lot that fell short together with many others
	Repair                     // a lot that is short
	Receiving                  // a recipient
	Endangered                 // a lot close to loss
)

// Repairs reports whether work of priority p may use what a relay keeps for repair.
func (p Priority) Repairs() bool { return p == Wave || p == Repair || p == Endangered }

// Priority returns that of the order's pulls. A wave's are one step lower, except for
// the rebuilds of a stripe that is close to loss.
func (o MendOrder) Priority() Priority {
	switch {
	case o.Endangered && (!o.InWave || len(o.Peers) == 0):
		return Endangered
	case o.InWave && !o.Endangered:
		return Wave
	default:
		return Repair
	}
}
