package far

import (
	"cmp"
	"container/heap"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/lab/rig/hosted"
	"baton/internal/lab/tunnel"
)

const (
	ipHeaderBytes = 20
	// The kernel holds this many packets for a reader that is late.
	devicePackets = 10_000
)

// A fabric carries packets between hosts, in this process and through trunks. A packet passes its
// sender's uplink, the path's delay and loss, and its receiver's downlink.
type fabric struct {
	seed       uint64
	trips      [][]time.Duration // between sites
	congestion string
	bundling   bool // see [tunnel.OpenBundling]; not with trunks
	began      time.Time

	ports   []*port
	trunks  []*trunk // by machine
	byAddr  map[netip.Addr]*port
	workers sync.WaitGroup
}

// A port is a host's end of the fabric.
type port struct {
	*hosted.Host
	place
	machine  int
	mtu      int
	device   *os.File
	up, down line
	// sent and received count the bytes that crossed its link, with IP headers.
	sent, received atomic.Int64
	slowed, cutOff atomic.Bool

	mu     sync.Mutex
	coming packets
	sooner chan struct{}
}

type packet struct {
	data   []byte
	extra  int // bytes that it takes of a link beyond those
	due    time.Duration
	passed bool // the downlink
}

// plan adds a port, whose host is made by [fabric.start].
func (f *fabric) plan(at place, mbit float64, queue time.Duration, mtu int) *port {
	at.number = len(f.ports) + 1
	p := &port{Host: hosted.NewHost(at.number, mbit), place: at, mtu: mtu, up: newLine(mbit*1e6/8, queue), down: newLine(mbit*1e6/8, queue), sooner: make(chan struct{}, 1)}
	if f.ports = append(f.ports, p); f.byAddr == nil {
		f.began, f.byAddr = time.Now(), map[netip.Addr]*port{}
	}
	f.byAddr[netip.MustParseAddr(p.Addr)] = p
	return p
}

func (f *fabric) now() time.Duration { return time.Since(f.began) }

// spread deals the ports out to machines, the fastest first, and keeps those of machine self.
func (f *fabric) spread(machines, self int) {
	slices.SortStableFunc(f.ports, func(a, b *port) int { return cmp.Compare(b.Mbit, a.Mbit) })
	load := make([]float64, max(machines, 1))
	for _, p := range f.ports {
		p.machine = slices.Index(load, slices.Min(load))
		p.Remote = p.machine != self
		load[p.machine] += p.Mbit
	}
	f.ports = slices.DeleteFunc(f.ports, func(p *port) bool { return p.Remote })
}

// join opens the trunks. It calls fail if a machine leaves before it has said how the run went.
func (f *fabric) join(ctx context.Context, machines []string, self int, board *hosted.Board, fail func(error)) (err error) {
	if f.trunks, err = joinMachines(ctx, machines, self); err != nil {
		return err
	}
	board.Forward = func(key, text string) {
		for _, t := range f.trunks {
			if t != nil {
				t.post(key, text)
			}
		}
	}
	for machine, t := range f.trunks {
		if t == nil {
			continue
		}
		context.AfterFunc(ctx, func() { t.conn.Close() })
		go func() {
			err := t.receive(board, func(data []byte, delay time.Duration) {
				f.addressee(data).expect(&packet{data: data, due: f.now() + delay})
			})
			if !board.Has(noteOf(playedNote, machine)) {
				fail(fmt.Errorf("machine %d has left the run: %w", machine, err))
			}
		}()
	}
	return nil
}

func (f *fabric) addressee(packet []byte) *port {
	return f.byAddr[netip.AddrFrom4([4]byte(packet[16:]))]
}

// pass takes a packet through one direction of p's link.
func (p *port) pass(l *line, at time.Duration, bytes int) (time.Duration, bool) {
	if p.cutOff.Load() {
		return 0, false
	} else if p.slowed.Load() {
		bytes *= 10
	}
	return l.pass(at, bytes)
}

// start makes the hosts, and carries their packets until stop is called.
func (f *fabric) start(ctx context.Context) (stop func(), err error) {
	if err := hosted.Prepare(ctx); err != nil {
		return nil, err
	}
	if err := hosted.Each(len(f.ports), func(i int) error { return f.connect(ctx, f.ports[i]) }); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	for _, p := range f.ports {
		f.workers.Go(func() { f.collect(p) })
		f.workers.Go(func() { f.deliver(ctx, p) })
	}
	return func() {
		cancel()
		for _, p := range f.ports {
			p.device.Close()
		}
		f.workers.Wait()
	}, nil
}

// connect makes p's host. The route's congestion control overrides a socket's choice.
func (f *fabric) connect(ctx context.Context, p *port) (err error) {
	if err := p.Make(ctx); err != nil {
		return err
	}
	open := tunnel.Open
	if f.bundling {
		open = tunnel.OpenBundling
	}
	if p.device, err = open(p.Name); err != nil {
		return fmt.Errorf("make a TUN device: %w", err)
	}
	return hosted.Script(ctx, fmt.Sprintf(`ip link set %[1]s netns %[1]s
		ip -n %[1]s link set %[1]s up mtu %[3]d txqueuelen %[4]d; ip -n %[1]s address add %[2]s/32 dev %[1]s
		ip -n %[1]s route add default dev %[1]s congctl lock %[5]s`, p.Name, p.Addr, p.mtu, devicePackets, f.congestion))
}

// collect takes what a host sends, until its device is closed.
func (f *fabric) collect(from *port) {
	buffer, prefix := make([]byte, from.mtu), 0
	if f.bundling {
		buffer, prefix = make([]byte, tunnel.BundleBytes), tunnel.PrefixBytes
	}
	for {
		n, err := from.device.Read(buffer)
		if errors.Is(err, os.ErrClosed) {
			return
		}
		if n < prefix+ipHeaderBytes || buffer[prefix]>>4 != 4 {
			continue
		}
		wire := n
		if f.bundling {
			wire = tunnel.WireBytes(buffer[:n])
		}
		left, ok := from.pass(&from.up, f.now(), wire)
		to := f.addressee(buffer[prefix:])
		if !ok || to == nil {
			continue
		}
		from.sent.Add(int64(wire))
		delay, loss := f.path(from.place, to.place)
		if rand.Float64() < loss {
			continue
		}
		if next := (&packet{data: slices.Clone(buffer[:n]), extra: wire - n, due: left + delay}); to.Remote {
			f.trunks[to.machine].carry(next, f.now)
		} else {
			to.expect(next)
		}
	}
}

func (p *port) expect(next *packet) {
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
func (f *fabric) deliver(ctx context.Context, to *port) {
	timer := time.NewTimer(time.Hour)
	write := func(data []byte) { _, _ = to.device.Write(data) } // a packet may be lost
	if f.bundling && to.Mbit > fastMbit {
		write = f.inQueues(ctx, to.device)
	}
	for {
		data, wait := to.next(f.now())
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
func (p *port) next(now time.Duration) (data []byte, wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.coming) > 0 {
		if due := p.coming[0].due; due > now {
			return nil, due - now
		}
		first, _ := heap.Pop(&p.coming).(*packet)
		if first.passed {
			p.received.Add(int64(len(first.data) + first.extra))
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
