package workload

import (
	"slices"
	"time"
)

// Under returns w with a multiple of its load: the relays' lines are divided by it.
func (w Workload) Under(load float64) Workload {
	w.Relays = slices.Clone(w.Relays)
	for i := range w.Relays {
		w.Relays[i].Mbit /= load
	}
	return w
}

// A Demand is the transfers that would run in one second if each filled its line, and those lines in Mbit/s.
type Demand struct {
	Transfers          int
	Sending, Receiving float64
}

// Demands returns the demand in each second.
func (w Workload) Demands() (bySecond []Demand) {
	during := func(t Trip, bytes int64) []Demand {
		from, to := int(t.At/time.Second), int((t.At+t.Needs(bytes))/time.Second)
		bySecond = append(bySecond, make([]Demand, max(to-len(bySecond), 0))...)
		for second := from; second < to; second++ {
			bySecond[second].Transfers++
		}
		return bySecond[from:to]
	}
	for _, d := range w.Deliveries {
		seconds := during(d.Sender, d.Bytes)
		for i := range seconds {
			seconds[i].Sending += d.Sender.Mbit
		}
		for _, r := range d.Recipients {
			seconds = during(r, d.Bytes)
			for i := range seconds {
				seconds[i].Receiving += r.Mbit
			}
		}
	}
	return bySecond
}

// Rush says of each second whether it has nearly as many transfers as any.
func Rush(demands []Demand) []bool {
	most := 0
	for _, d := range demands {
		most = max(most, d.Transfers)
	}
	rush := make([]bool, len(demands))
	for second, d := range demands {
		rush[second] = 10*d.Transfers >= 9*most
	}
	return rush
}

// A Bound has the multiples of a workload's load that would fill each kind of line in the
// [Rush], if the work were spread perfectly and no byte moved twice. The load held can't pass the least.
type Bound struct {
	// Uplink is that of all relays. It carries what recipients get, every copy but the sender's, and the builders' inputs.
	Uplink float64
	// Reachable is the uplink that users can reach without a middle relay. It carries what
	// recipients get, and each piece once, from where it enters or is built.
	Reachable float64
	// Downlink is that of all relays. It carries every copy and the builders' inputs.
	Downlink float64
}

// Bound works out w's.
func (w Workload) Bound() Bound {
	demands := w.Demands()
	var sending, receiving, seconds float64
	for second, rushes := range Rush(demands) {
		if d := demands[second]; rushes {
			sending, receiving, seconds = sending+d.Sending, receiving+d.Receiving, seconds+1
		}
	}
	sending, receiving = sending/seconds, receiving/seconds
	up, down := w.Directions(w.Uplink(), false)
	// The builders read as much as the sender puts, so the relays send each other as much as they store.
	passed := sending * withParity * Copies
	return Bound{
		Uplink:    up / (receiving + passed),
		Reachable: w.ReachableUplink() / (receiving + sending*withParity),
		Downlink:  down / (sending + passed),
	}
}

// Least returns the bound on the load held.
func (b Bound) Least() float64 { return min(b.Uplink, b.Reachable, b.Downlink) }
