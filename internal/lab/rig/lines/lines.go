// Package lines puts each host behind a line of its own, with a rate and a queue.
//
// Between the lines, packets pass through this process, which adds the paths' delay and
// loss, and hands them to other machines' processes. That costs more than baton does. So a
// run on many small machines uses their own network, whose delays are set outside, and
// leaves the rates to the kernel.
package lines

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/lab/rig/hosted"
	"baton/internal/lab/workload"
)

// A Net is the lines of all hosts of a run. Every machine adds the same ones.
type Net struct {
	Seed       uint64            // of the broken paths
	RoundTrips [][]time.Duration // between regions
	Congestion string
	Bundling   bool     // see [openBundling]; only on one machine
	Machines   []string // each one's HOST:PORT; none means one
	Self       int
	// Own has the hosts use the machines' own network. See [Net.RegionOf].
	Own bool

	began   time.Time
	ports   []*Port  // after [Net.Start], only this machine's
	trunks  []*trunk // by machine
	byAddr  map[netip.Addr]*Port
	workers sync.WaitGroup
}

// A Port is a host with its line.
type Port struct {
	*hosted.Host
	Place
	net      *Net
	mtu      int
	queue    time.Duration
	up, down line

	// The rest is for packets that pass through this process.
	device         *os.File // or else
	card           *card
	sent, received atomic.Int64
	fromHomes      atomic.Int64
	slowed, cutOff atomic.Bool
	throttled      atomic.Bool

	mu     sync.Mutex
	coming packets
	sooner chan struct{}
}

// Add plans a port. The first is on the first machine.
func (n *Net) Add(at Place, mbit float64, queue time.Duration, mtu int) *Port {
	at.number = len(n.ports) + 1
	p := &Port{
		Host: hosted.NewHost(at.number, mbit), Place: at, net: n, mtu: mtu, queue: queue, sooner: make(chan struct{}, 1),
	}
	p.SetRates(mbit, mbit)
	if n.ports = append(n.ports, p); n.byAddr == nil {
		n.began, n.byAddr = time.Now(), map[netip.Addr]*Port{}
	}
	n.byAddr[netip.MustParseAddr(p.Addr)] = p
	return p
}

// SetRates gives the two directions of p's line rates of their own, in Mbit/s. It comes before [Net.Start].
func (p *Port) SetRates(up, down float64) {
	p.up, p.down = newLine(up*1e6/8, p.queue), newLine(down*1e6/8, p.queue)
}

// RegionOf returns where a machine must be on its own network: the first third of the
// machines in the first of three regions, and so on.
func (n *Net) RegionOf(machine int) int { return machine * len(n.RoundTrips) / len(n.Machines) }

// Deal gives each port to the machine with the least to carry, the heaviest first.
func (n *Net) Deal() {
	slices.SortStableFunc(n.ports[1:], func(a, b *Port) int { return cmp.Compare(b.weight(), a.weight()) })
	load := make([]float64, max(len(n.Machines), 1))
	for _, p := range n.ports {
		suits := func(machine int) bool { return !n.Own || n.RegionOf(machine) == p.Region }
		for machine := range load {
			if suits(machine) && (!suits(p.Machine) || load[machine] < load[p.Machine]) {
				p.Machine = machine
			}
		}
		p.Remote = p.Machine != n.Self
		load[p.Machine] += p.weight()
	}
}

func (p *Port) weight() float64 {
	const allOthers = 1e9
	if p.Alone {
		return allOthers
	}
	return p.Mbit
}

// Rates returns the bytes a second that [Port.Moved] counts on a full line.
func (p *Port) Rates() (up, down float64) {
	counted := 1.0
	if p.net.Own { // it counts hardly any headers
		counted = workload.Line{Mbit: 8 / 1e6}.PayloadRate()
	}
	return counted * p.up.bytesPerSecond, counted * p.down.bytesPerSecond
}

// Start follows [Net.Deal]. It makes this machine's hosts, and connects them until stop is called.
func (n *Net) Start(ctx context.Context) (stop func() error, err error) {
	carry := n.tunnel
	if n.Own {
		if err := n.publish(ctx); err != nil {
			return nil, err
		}
		carry = n.wire
	}
	n.ports = slices.DeleteFunc(n.ports, func(p *Port) bool { return p.Remote })
	if err := hosted.Prepare(ctx); err != nil {
		return nil, err
	}
	if err := hosted.Each(len(n.ports), func(i int) error { return n.ports[i].Make(ctx) }); err != nil {
		return nil, err
	}
	return carry(ctx)
}

// Moved returns the bytes that have crossed p's line, with IP headers.
func (p *Port) Moved() (sent, received int64) {
	if p.net.Own {
		return p.counted()
	}
	return p.sent.Load(), p.received.Load()
}

// FromHomes returns the bytes that outbound-only hosts have sent straight to p. It is 0 on the machines' own network.
func (p *Port) FromHomes() int64 { return p.fromHomes.Load() }

// Backlog returns what the queues of p's line would add to a ping now. It is 0 on the machines' own network.
func (p *Port) Backlog() time.Duration {
	return p.up.backlog(p.net.now()) + p.down.backlog(p.net.now())
}

// Slow leaves p a tenth of its rate.
func (p *Port) Slow(ctx context.Context) error {
	if p.slowed.Store(true); p.net.Own {
		return hosted.Script(ctx, p.shaping())
	}
	return nil
}

// Throttle leaves p a third of its uplink, or gives it all back.
func (p *Port) Throttle(ctx context.Context, throttled bool) error {
	if p.throttled.Store(throttled); p.net.Own {
		return hosted.Script(ctx, p.shaping())
	}
	return nil
}

// share returns what faults leave of one of p's lines.
func (p *Port) share(l *line) float64 {
	switch {
	case p.slowed.Load():
		return 0.1
	case p.throttled.Load() && l == &p.up:
		return workload.ThrottledShare
	}
	return 1
}

// Cut has p's line lose all packets without a word, or no longer.
func (p *Port) Cut(ctx context.Context, cut bool) error {
	if p.cutOff.Store(cut); p.net.Own {
		return hosted.Script(ctx, p.forwarding(!cut))
	}
	return nil
}

var errNoPaths = errors.New("the machines' own network has no broken paths, and no loss or delay of a single link")
