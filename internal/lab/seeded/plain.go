package seeded

import "time"

const (
	// Each relay's plain load is drawn anew once in so many minutes, within half of its mean.
	plainMinutes = 5
	// leastShare of an uplink is left to the machines, since a full relay serves all who ask in turn.
	leastShare = 0.1
)

// carryPlain takes from each relay's uplink what the flows take that no machine runs: the workload's share
// of it, and a crowd's downloads. These never give way, and come from reachable holders in proportion to their uplinks.
func (net *Network) carryPlain(minute int) {
	crowded := map[*Relay]float64{}
	for _, d := range net.Deliveries {
		if mbit := d.crowdMbit(); mbit > 0 {
			var holders []*Relay
			uplink := 0.0
			for _, r := range net.Relays {
				if r.Running() && !r.OutboundOnly && r.store.byID[d.ID] != nil {
					holders, uplink = append(holders, r), uplink+r.plan.Mbit
				}
			}
			for _, r := range holders {
				crowded[r] += mbit / uplink
			}
		}
	}
	for i, r := range net.Relays {
		if minute == 0 || i%plainMinutes == minute%plainMinutes && !r.left {
			mean, line := net.Work.Plain.Reachable, r.Line()
			if r.OutboundOnly {
				mean = net.Work.Plain.OutboundOnly
			}
			line.Up = r.plan.Mbit * 1e6 * max(1-mean*(0.5+net.Rand.Float64())-crowded[r], leastShare)
			r.SetLine(line)
		}
	}
	net.After(time.Minute, func() { net.carryPlain(minute + 1) })
}

// crowdMbit returns what the recipients that are not measured ask for just now.
func (d *Delivery) crowdMbit() (mbit float64) {
	for _, t := range d.crowd {
		if since := d.net.Elapsed() - t.At; d.HandedOff && since >= 0 && since < t.Needs(d.bytes()) {
			mbit += t.Mbit
		}
	}
	return mbit
}
