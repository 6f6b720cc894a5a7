package seeded

import (
	"fmt"
	"io"
	"math"
	"slices"

	"baton/internal/engine/hold"
	"baton/internal/lab/workload"
)

// An Uplink is what one relay's did in the workload's [workload.Rush], in bytes on the wire.
type Uplink struct {
	OutboundOnly      bool
	Mbit              float64
	Capacity, Carried float64
	// Checks is its probes and audits, asked and answered, and Offered its capacity. Both are of the whole run.
	Checks, Offered float64

	total int64 // that it had carried at the last second's end
}

// measureUplinks adds the second that has just ended to the uplinks of the relays that are at work.
func (net *Network) measureUplinks() {
	m := &net.meter
	if m.rush == nil {
		m.rush = workload.Rush(net.Work.Demands())
	}
	second := len(m.seconds) - 1
	for _, r := range net.Relays {
		up, _ := r.Carried()
		if u := &r.uplink; second >= 0 && second < len(m.rush) && m.rush[second] && r.Running() && !r.Frozen() && r.Side == 0 {
			u.OutboundOnly, u.Mbit = r.OutboundOnly, float64(r.entry.Uplink)*8/1e6
			u.Capacity, u.Carried = u.Capacity+r.Line().Up/8, u.Carried+float64(up-u.total)
		}
		r.uplink.total, r.uplink.Offered = up, r.uplink.Offered+float64(r.entry.Uplink)
	}
}

// reportUplinks prints the bound on the load, and how busy each kind of relay was.
func reportUplinks(to io.Writer, results []Result) {
	var all []Uplink
	var bound workload.Bound
	for _, r := range results {
		all = append(all, r.Uplinks...)
		n := float64(len(results))
		bound.Uplink, bound.Reachable, bound.Downlink = bound.Uplink+r.Bound.Uplink/n, bound.Reachable+r.Bound.Reachable/n, bound.Downlink+r.Bound.Downlink/n
	}
	if all = slices.DeleteFunc(all, func(u Uplink) bool { return u.Capacity == 0 }); len(all) == 0 {
		return
	}
	fmt.Fprintf(to, "the links could hold %.2f times this load: all uplinks %.2f, the reachable ones %.2f, the downlinks %.2f\n",
		bound.Least(), bound.Uplink, bound.Reachable, bound.Downlink)
	slowest, fastest := math.Inf(1), 0.0
	for _, u := range all {
		slowest, fastest = min(slowest, u.Mbit), max(fastest, u.Mbit)
	}
	for _, kind := range []struct {
		name string
		is   func(Uplink) bool
	}{
		{"reachable", func(u Uplink) bool { return !u.OutboundOnly }},
		{"the fastest of them", func(u Uplink) bool { return !u.OutboundOnly && u.Mbit == fastest }},
		{"the slowest of them", func(u Uplink) bool { return !u.OutboundOnly && u.Mbit == slowest }},
		{"outbound-only", func(u Uplink) bool { return u.OutboundOnly }},
	} {
		var shares []float64
		var capacity, carried float64
		for _, u := range all {
			if kind.is(u) {
				shares, capacity, carried = append(shares, 100*u.Carried/u.Capacity), capacity+u.Capacity, carried+u.Carried
			}
		}
		if len(shares) > 0 {
			fmt.Fprintf(to, "uplinks in the rush, %s: %.0f%% busy; the least %.0f%%, the median %.0f%%, the most %.0f%%\n", kind.name,
				100*carried/capacity, slices.Min(shares), workload.Quantile(shares, 0.5), slices.Max(shares))
		}
	}
}

// reportKeeping prints what the keepers' checks and needless copies cost.
func reportKeeping(to io.Writer, results []Result) {
	var checks float64
	var lots, needless, surplus int
	for _, r := range results {
		for _, u := range r.Uplinks {
			if u.Offered > 0 { // beside plain flows it is not measured
				checks = max(checks, u.Checks/u.Offered)
			}
		}
		lots, needless, surplus = lots+r.Lots, needless+r.Needless, surplus+r.Surplus
	}
	fmt.Fprintf(to, "probes and audits took at most %.1f%% of a relay's uplink", 100*checks)
	if lots > 0 {
		fmt.Fprintf(to, "; for each 100 lots, %.1f copies were signed in place of holders that have no fault, and %.2f beyond k and true losses",
			100*float64(needless)/float64(lots), 100*float64(surplus)/float64(lots))
	}
	fmt.Fprintln(to)
}

// needless counts the signed copies on relays without a fault, beyond those that d's lots need.
func (d *Delivery) needless() (copies int) {
	sound := slices.DeleteFunc(slices.Clone(d.net.Relays), func(r *Relay) bool { return !r.faultless() || r.HalfHidden })
	for index := range d.Geometry.Lots() {
		signed := 0
		for _, r := range sound {
			if l := r.store.lots[d.lot(index)]; l != nil && l.state == hold.Signed {
				signed++
			}
		}
		copies += max(signed-d.Copies, 0)
	}
	return copies
}
