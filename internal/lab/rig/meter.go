package rig

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"baton/internal/lab/cluster"
	"baton/internal/lab/rig/hosted"
	"baton/internal/lab/rig/lines"
	"baton/internal/lab/rig/spent"
	"baton/internal/lab/workload"
	"baton/internal/system/wait"
)

// meterEvery is the time that a reading of a machine covers.
const meterEvery = 10 * time.Second

// A Machine is what one carried, and how busy its cores were in each 10 s.
type Machine struct {
	Number int       `json:"number"`
	Hosts  string    `json:"hosts"`
	Busy   []float64 `json:"busy"`
}

// Busiest returns the share of its cores that was busy in its busiest 10 s.
func (m Machine) Busiest() float64 { return slices.Max(append([]float64{0}, m.Busy...)) }

// A Cost is what processes used: the CPU time of all, and the memory of the largest.
type Cost struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	PeakBytes  int64   `json:"peak_bytes"`
}

func costOf(usage cluster.Usage) Cost { return Cost{usage.CPU.Seconds(), usage.PeakBytes} }

func (c *Cost) add(other Cost) {
	*c = Cost{c.CPUSeconds + other.CPUSeconds, max(c.PeakBytes, other.PeakBytes)}
}

func round(x float64) float64 { return math.Round(x*1000) / 1000 }

// chargeNodes adds what the live ones have used so far, or with a sign of -1 leaves that CPU time out.
func (r *run) chargeNodes(sign float64, nodes ...*hosted.Node) {
	for _, n := range nodes {
		if !n.Alive() {
			continue
		}
		usage, err := n.Usage()
		if !errors.Is(err, errors.ErrUnsupported) {
			r.check(err)
		}
		r.note(func(p *Played) {
			map[string]*Cost{"relay": &p.Relays, "record": &p.Records}[n.Role].add(Cost{sign * usage.CPU.Seconds(), usage.PeakBytes})
		})
	}
}

// Idle is the share of a core that relays take while they only hold and keep deliveries.
type Idle struct {
	Mean float64 `json:"mean"`
	Most float64 `json:"most"`
}

// watchIdle first lets the uploads' connections close.
func (r *run) watchIdle(ctx context.Context) {
	shares, idle := make([]float64, len(r.relays)), new(Idle)
	for _, step := range []struct {
		wait time.Duration
		sign float64
	}{{2 * r.Rest, -1}, {r.Rest, 1}} {
		_ = wait.Sleep(ctx, step.wait)
		for i, n := range r.network.Relays {
			usage, err := n.Usage()
			r.check(err)
			shares[i] += step.sign * usage.CPU.Seconds() / r.Rest.Seconds()
		}
	}
	for _, share := range shares {
		*idle = Idle{idle.Mean + share/float64(len(shares)), max(idle.Most, share)}
	}
	r.note(func(p *Played) { p.Idle = idle })
}

func (r *run) kindOf(p *lines.Port) string {
	switch {
	case p.Host == r.network.Desk:
		return "the operator"
	case p.Sound:
		return "a record node"
	case p.OutboundOnly:
		return fmt.Sprintf("an outbound-only relay of %.0f Mbit/s", p.Mbit)
	case slices.Contains(r.relays, p):
		return fmt.Sprintf("a relay of %.0f Mbit/s", p.Mbit)
	}
	return fmt.Sprintf("a user of %.0f Mbit/s", p.Mbit)
}

// hostsOn names the kinds of a machine's hosts.
func (r *run) hostsOn(machine int) string {
	var names []string
	for _, p := range r.ports {
		if p.Machine == machine {
			names = append(names, r.kindOf(p))
		}
	}
	if len(names) > 3 {
		return fmt.Sprint(len(names), " hosts")
	}
	return strings.Join(names, " and ")
}

// meter reads this machine's cores and its reachable relays' uplinks, until ctx ends. It needs Linux.
func (r *run) meter(ctx context.Context) {
	machine := Machine{Number: r.Self, Hosts: r.hostsOn(r.Self)}
	var uplink []float64
	var lastCores spent.CoreTime
	var lastSent int64
	for at := time.Duration(0); r.await(ctx, at) == nil; at += meterEvery {
		cores, err := spent.Cores()
		if err != nil {
			break
		}
		var sent int64
		for _, p := range r.relays {
			if !p.Remote && !p.OutboundOnly {
				up, _ := p.Moved()
				sent += up
			}
		}
		if busy, _ := cores.Since(lastCores); at > 0 {
			machine.Busy = append(machine.Busy, round(busy))
			uplink = append(uplink, float64(sent-lastSent)*8/1e6/meterEvery.Seconds()/r.ReachableUplink())
		}
		lastCores, lastSent = cores, sent
	}
	if r.Loopback {
		uplink = nil
	}
	r.note(func(p *Played) { p.Machines, p.Uplink = []Machine{machine}, uplink })
}

// countHomes notes what this machine's relays store, and what those that still answer have spliced.
func (r *run) countHomes(ctx context.Context) {
	if !slices.ContainsFunc(r.Relays, func(relay workload.Relay) bool { return relay.OutboundOnly }) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	_ = hosted.Each(len(r.relays), func(i int) error {
		if relay := r.network.Relays[i]; !relay.Host.Remote {
			reach, _ := r.network.Reach(ctx, relay)
			stored := relay.DiskBytes()
			r.note(func(p *Played) { p.Homes.Note(relay.Host.OutboundOnly, stored, reach.SplicedBytes) })
		}
		return nil
	})
}
