package hold

import (
	"cmp"

	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/engine/machine"
)

// Rated replaces [Config.Uplink] and [Config.Counted], after the relay has measured its line.
type Rated struct {
	machine.News
	Uplink, Counted int64
}

func (m *Machine) rated(e Rated) {
	m.Uplink, m.Counted = placement.Uplink(&roster.Relay{Uplink: e.Uplink}), e.Counted
	m.repairs.orders.SetBandwidth(m.queueBandwidth())
	m.repairs.setBandwidth(m.repairBandwidth())
}

// repairBandwidth returns the bytes a second at which the relay is taken to fetch.
func (c Config) repairBandwidth() int64 {
	if c.Downlink > 0 {
		return min(c.Uplink, c.Downlink)
	}
	return c.Uplink
}

// queueBandwidth returns the bytes a second by which the relay judges how many orders it can take. An idle one takes
// any order, so too low a figure only sends the further ones elsewhere.
func (c Config) queueBandwidth() int64 { return min(c.repairBandwidth(), cmp.Or(c.Counted, c.Uplink)) }
