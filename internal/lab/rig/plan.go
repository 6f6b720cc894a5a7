// Package rig plays a workload on real processes, on one machine or a thousand, and with any build of baton.
// Package hosted starts the network, package lines shapes the traffic between its hosts, package client runs the
// users' commands and notes them in a history, and package checker judges that history.
//
// Beside it, chaos and load draw faults and commands of every kind for the same judge, and books plays the
// messages of more relays than there are processes for.
package rig

import (
	"cmp"
	"time"

	"baton/internal/lab/rig/hosted"
	"baton/internal/lab/rig/lines"
	"baton/internal/lab/workload"
)

// A Stage is where a plan is played.
type Stage struct {
	hosted.Config
	Logs string            // a folder for every process's log, the history and the result, if they are wanted
	Say  func(step string) // if set, is told how far the run is

	// Loopback has no lines, and needs no root. Any other run needs network and mount namespaces of its own.
	Loopback bool
	// Machines has the address of each machine that shares the hosts, and Self is this one's
	// place among them. Each makes the same call. None means one machine.
	Machines   []string
	Self       int
	OwnNetwork bool // see [lines.Net]
}

// A Plan is a workload, and what only real processes need to know of it.
type Plan struct {
	workload.Workload
	RoundTrips [][]time.Duration // between regions
	Congestion string            // of every host
	NodeMTU    int
	Users      Users
	Broken     map[int]bool // the relays half of whose paths are dead or very lossy

	Files            int    // in each package; more than 1 make it a folder
	Source           string // a file to send in place of new data
	Downloads        string // a folder for the recipients' files, or empty for the run's own
	Copies           int
	Flags, SendFlags []string // of every transfer, and of sends alone

	// InStages has the receives begin together after the last handoff, with a timeout of their own.
	// The next four need it, and it needs a single machine.
	InStages    bool
	Rest        time.Duration // for which idle relays are watched between the stages, after twice as long
	Kill        int           // so many of the fullest relays die between the stages
	WatchRepair bool          // and the receives wait for their lots to be repaired
	SendOnly    bool

	PlainTCP bool // is timed on some users' lines first
	Table    bool // of where the time goes: see package spent. It is off by default, since sampling many users takes CPU
	Mend     bool // the run goes on until what is kept has all its copies again
}

// Users is what all users' hosts have beside a workload's line.
type Users struct {
	// Neighbour has one plain TCP connection fill the line beside each transfer. It needs a single machine.
	Neighbour bool

	Trip  time.Duration // that the line adds to a round trip
	Loss  float64       // the share of packets, each way
	MTU   int
	Cores int // to which each is held, or 0
	// Router, if not nil, stands before each.
	Router *hosted.Router
}

// PlanOf returns the plan that plays w as the seeded host does.
func PlanOf(w workload.Workload) Plan {
	w.TimeScale, w.Timeout = w.Scale(), cmp.Or(w.Timeout, 15*time.Minute)
	return Plan{
		Workload: w, RoundTrips: workload.RoundTrips, Congestion: "bbr", NodeMTU: workload.PacketBytes,
		Users: Users{MTU: workload.PacketBytes}, Copies: workload.Copies, SendFlags: []string{"--verbose"},
	}
}

// cast gives every node and user a host, and every host a machine.
func (r *run) cast() {
	r.lines = &lines.Net{Seed: r.Seed, RoundTrips: r.RoundTrips, Congestion: r.Congestion, Machines: r.Machines, Self: r.Self, Own: r.OwnNetwork}
	add := func(line workload.Line, at lines.Place, mtu int) *lines.Port {
		at.Region = line.Region
		r.ports = append(r.ports, r.lines.Add(at, line.Mbit, line.Queue, mtu))
		return r.ports[len(r.ports)-1]
	}
	r.network.Desk = add(r.Records[0], lines.Place{Sound: true, Alone: r.Apart}, r.NodeMTU).Host
	for _, line := range r.Records {
		r.records = append(r.records, add(line, lines.Place{Sound: true, Alone: r.Apart}, r.NodeMTU))
	}
	for i, relay := range r.Relays {
		at := add(relay.Line, lines.Place{Hidden: relay.HalfHidden, Broken: r.Broken[i]}, r.NodeMTU)
		at.SetRates(r.Directions(relay.Mbit, false))
		at.DiskBytes, at.OutboundOnly, r.relays = relay.DiskBytes, relay.OutboundOnly, append(r.relays, at)
		if r.NoPunches {
			at.Router = hosted.RandomPorts
		}
	}
	var fastest float64
	for i, d := range r.Deliveries {
		p := r.newParcel(i)
		for user, trip := range append([]workload.Trip{d.Sender}, d.Recipients...) {
			at := add(trip.Line, lines.Place{Trip: r.Users.Trip, Loss: r.Users.Loss, Alone: r.Apart}, r.Users.MTU)
			at.SetRates(r.Directions(trip.Mbit, user > 0))
			at.Cores, fastest = r.Users.Cores, max(fastest, trip.Mbit)
			if r.Users.Router != nil {
				at.OutboundOnly, at.Router = true, *r.Users.Router
			}
			r.users = append(r.users, &traveller{Trip: trip, parcel: p, recipient: user - 1, port: at})
		}
		p.users = r.users[len(r.users)-1-len(d.Recipients):]
	}
	if fault, planned := r.Replaced(); planned {
		r.successor = add(r.Records[fault.Node], lines.Place{Sound: true}, r.NodeMTU)
	}
	r.lines.Bundling = fastest > lines.FastMbit && len(r.Machines) == 0 && r.Users.Loss == 0 && len(r.Broken) == 0 // a loss would take a whole bundle
	r.lines.Deal()
}

func hostsOf(ports []*lines.Port) (hosts []*hosted.Host) {
	for _, p := range ports {
		hosts = append(hosts, p.Host)
	}
	return hosts
}
