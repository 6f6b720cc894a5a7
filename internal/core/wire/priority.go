package wire

// A Priority orders the work of a busy relay. A higher value is more urgent.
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
func (p Priority) Repairs() bool {
	return p == Wave || p == Repair || p == Endangered
}

// Priority returns the priority at which the order's pieces are fetched.
func (o RepairOrder) Priority() Priority {
	switch {
	case o.Endangered:
		return Endangered
	case o.InWave:
		return Wave
	default:
		return Repair
	}
}

// Yields reports whether the order leaves its place in a relay's queue to those outside a wave. An endangered
// rebuild does not, since it would then keep them waiting for bandwidth.
func (o RepairOrder) Yields() bool { return o.InWave && (!o.Endangered || len(o.Peers) > 0) }
