package hold

import (
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/engine/machine"
)

// Rated replaces [Config.Uplink], after the relay has measured its line.
type Rated struct {
	machine.News
	Uplink int64
}

func (m *Machine) rated(e Rated) {
	m.Uplink = placement.Uplink(&roster.Relay{Uplink: e.Uplink})
	m.repairs.orders.SetBandwidth(m.repairBandwidth())
	m.repairs.setBandwidth(m.repairBandwidth())
}

// repairBandwidth returns the bytes a second at which the relay is taken to fetch.
func (c Config) repairBandwidth() int64 {
	if c.Downlink > 0 {
		return min(c.Uplink, c.Downlink)
	}
	return c.Uplink
}
