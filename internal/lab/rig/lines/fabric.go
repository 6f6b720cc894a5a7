package lines

import (
	"container/heap"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"time"

	"baton/internal/lab/rig/hosted"
)

const (
	ipHeaderBytes = 20
	// The kernel holds this many packets for a reader that is late.
	devicePackets = 10_000
	// FastMbit is about the most that one core passes on a packet at a time.
	FastMbit = 1000
	// cardMbit is the same for bundles. A faster host gets a [card].
	cardMbit = 3000
)

// A packet passes its sender's uplink, the path's delay and loss, and its receiver's downlink.
type packet struct {
	data   []byte
	extra  int // bytes that it takes of a line beyond those
	due    time.Duration
	passed bool // the downlink
	home   bool // an outbound-only host of this machine has sent it
}

func (n *Net) now() time.Duration { return time.Since(n.began) }

func (n *Net) addressee(packet []byte) *Port {
	return n.byAddr[netip.AddrFrom4([4]byte(packet[16:]))]
}

// pass takes a packet through one direction of p's line.
func (p *Port) pass(l *line, at time.Duration, bytes int) (time.Duration, bool) {
	if p.cutOff.Load() {
		return 0, false
	}
	return l.pass(at, int(float64(bytes)/p.share(l)))
}

// tunnel carries the hosts' packets until stop is called.
func (n *Net) tunnel(ctx context.Context) (stop func() error, err error) {
	if err := hosted.Each(len(n.ports), func(i int) error { return n.connect(ctx, n.ports[i]) }); err != nil {
		return nil, err
	}
	if err := n.joinMachines(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	for _, p := range n.ports {
		if p.card == nil {
			n.workers.Go(func() { n.collect(p) })
		} else {
			for queue := range p.card {
				n.workers.Go(func() { p.card.serve(ctx, queue, func(bundle []byte) { n.forward(p, bundle) }) })
			}
		}
		n.workers.Go(func() { n.deliver(ctx, p) })
	}
	return func() error {
		cancel()
		for _, t := range n.trunks {
			if t != nil {
				t.conn.Close()
			}
		}
		for _, p := range n.ports {
			if p.device != nil {
				p.device.Close()
			}
		}
		n.workers.Wait()
		return nil
	}, nil
}

// connect gives p's host its device. The route's congestion control overrides a socket's choice.
func (n *Net) connect(ctx context.Context, p *Port) (err error) {
	switch {
	case n.Bundling && p.Mbit > cardMbit:
		p.card, err = openCard(p.Name)
	case n.Bundling:
		p.device, err = openBundling(p.Name)
	default:
		p.device, err = OpenTunnel(p.Name)
	}
	if err != nil {
		return fmt.Errorf("make a TUN device: %w", err)
	}
	err = hosted.Script(ctx, fmt.Sprintf(`ip link set %[1]s netns %[1]s
		ip -n %[1]s link set %[1]s up mtu %[3]d txqueuelen %[4]d; ip -n %[1]s address add %[2]s/32 dev %[1]s
		ip -n %[1]s route add default dev %[1]s congctl lock %[5]s`, p.Name, p.Addr, p.mtu, devicePackets, n.Congestion))
	if err != nil || !p.OutboundOnly {
		return err
	}
	return p.MakeHome(ctx, "congctl lock "+n.Congestion)
}

// collect takes what a host sends, until its device is closed.
func (n *Net) collect(from *Port) {
	buffer := make([]byte, from.mtu)
	if n.Bundling {
		buffer = make([]byte, bundleBytes)
	}
	for {
		size, err := from.device.Read(buffer)
		if errors.Is(err, os.ErrClosed) {
			return
		}
		n.forward(from, buffer[:size])
	}
}

// forward takes a copy of a packet through its sender's uplink and its path.
func (n *Net) forward(from *Port, data []byte) {
	prefix, wire := 0, len(data)
	if n.Bundling {
		prefix = prefixBytes
	}
	if len(data) < prefix+ipHeaderBytes || data[prefix]>>4 != 4 {
		return
	}
	if n.Bundling {
		wire = wireBytes(data)
	}
	left, ok := from.pass(&from.up, n.now(), wire)
	to := n.addressee(data[prefix:])
	if !ok || to == nil {
		return
	}
	from.sent.Add(int64(wire))
	delay, loss := n.path(from.Place, to.Place)
	if rand.Float64() < loss {
		return
	}
	if next := (&packet{data: keep(data), extra: wire - len(data), due: left + delay, home: from.OutboundOnly}); to.Remote {
		n.trunks[to.Machine].carry(next, n.now)
	} else {
		to.expect(next)
	}
}

func (p *Port) expect(next *packet) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if heap.Push(&p.coming, next); p.coming[0] == next {
		select {
		case p.sooner <- struct{}{}:
		default:
		}
	}
}

// deliver gives a host its packets when they are due.
func (n *Net) deliver(ctx context.Context, to *Port) {
	timer := time.NewTimer(time.Hour)
	write := func(data []byte) {
		_, _ = to.device.Write(data) // a packet may be lost
		reuse(data)
	}
	if to.card != nil {
		write = to.card.give
	}
	for {
		data, wait := to.next(n.now())
		if data != nil {
			write(data)
			continue
		}
		timer.Reset(wait)
		select {
		case <-timer.C:
		case <-to.sooner:
		case <-ctx.Done():
			return
		}
	}
}

// next returns a packet that has passed the downlink by now, or how long to wait.
func (p *Port) next(now time.Duration) (data []byte, wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.coming) > 0 {
		if due := p.coming[0].due; due > now {
			return nil, due - now
		}
		first, _ := heap.Pop(&p.coming).(*packet)
		if first.passed {
			bytes := int64(len(first.data) + first.extra)
			if p.received.Add(bytes); first.home {
				p.fromHomes.Add(bytes)
			}
			return first.data, 0
		}
		if first.due, first.passed = p.pass(&p.down, first.due, len(first.data)+first.extra); first.passed {
			heap.Push(&p.coming, first)
		}
	}
	return nil, time.Hour
}

// packets is a heap, the soonest first.
type packets []*packet

func (h packets) Len() int           { return len(h) }
func (h packets) Less(a, b int) bool { return h[a].due < h[b].due }
func (h packets) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *packets) Push(p any)        { *h = append(*h, p.(*packet)) }

func (h *packets) Pop() any {
	end := len(*h) - 1
	last := (*h)[end]
	(*h)[end], *h = nil, (*h)[:end]
	return last
}
