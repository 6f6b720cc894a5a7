package far

import (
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

	"baton/internal/lab/hosted"
	"baton/internal/lab/tunnel"
)

const (
	ipHeaderBytes = 20
	// The kernel holds this many packets for a reader that is late.
	devicePackets = 10_000
)

// A fabric carries packets between hosts, in this process. A packet passes its
// sender's uplink, the path's delay and loss, and its receiver's downlink.
type fabric struct {
	seed       uint64
	queue      time.Duration
	congestion string
	began      time.Time

	ports   []*port
	byAddr  map[netip.Addr]*port
	workers sync.WaitGroup
}

// A port is a host's end of the fabric.
type port struct {
	*hosted.Host
	place
	mbit     float64
	mtu      int
	device   *os.File
	up, down line
	// sent and received count the bytes that crossed its link, with IP headers.
	sent, received atomic.Int64

	mu     sync.Mutex
	coming packets
	sooner chan struct{}
}

type packet struct {
	data   []byte
	due    time.Duration
	passed bool // the downlink
}

// plan adds a port, which has no host until [fabric.start].
func (f *fabric) plan(at place, mbit float64, mtu int) *port {
	at.number = len(f.ports) + 1
	link := newLine(mbit*1e6/8, f.queue)
	p := &port{place: at, mbit: mbit, mtu: mtu, up: link, down: link, sooner: make(chan struct{}, 1)}
	f.ports = append(f.ports, p)
	return p
}

// start makes the hosts, and carries their packets until stop is called.
func (f *fabric) start(ctx context.Context) (stop func(), err error) {
	if err := hosted.Prepare(ctx); err != nil {
		return nil, err
	}
	if err := hosted.Each(len(f.ports), func(i int) error { return f.connect(ctx, f.ports[i]) }); err != nil {
		return nil, err
	}
	f.began, f.byAddr = time.Now(), map[netip.Addr]*port{}
	for _, p := range f.ports {
		f.byAddr[netip.MustParseAddr(p.Addr)] = p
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
	if p.Host, err = hosted.NewHost(ctx, p.number, p.mbit); err != nil {
		return err
	}
	if p.device, err = tunnel.Open(p.Name); err != nil {
		return fmt.Errorf("make a TUN device: %w", err)
	}
	return hosted.Script(ctx, fmt.Sprintf(`ip link set %[1]s netns %[1]s
		ip -n %[1]s link set %[1]s up mtu %[3]d txqueuelen %[4]d; ip -n %[1]s address add %[2]s/32 dev %[1]s
		ip -n %[1]s route add default dev %[1]s congctl lock %[5]s`, p.Name, p.Addr, p.mtu, devicePackets, f.congestion))
}

// collect takes what a host sends, until its device is closed.
func (f *fabric) collect(from *port) {
	buffer := make([]byte, from.mtu)
	for {
		n, err := from.device.Read(buffer)
		if errors.Is(err, os.ErrClosed) {
			return
		}
		if n < ipHeaderBytes || buffer[0]>>4 != 4 {
			continue
		}
		left, ok := from.up.pass(time.Since(f.began), n)
		to := f.byAddr[netip.AddrFrom4([4]byte(buffer[16:]))]
		if !ok || to == nil {
			continue
		}
		from.sent.Add(int64(n))
		if delay, loss := path(from.place, to.place, f.seed); rand.Float64() >= loss {
			to.expect(&packet{data: slices.Clone(buffer[:n]), due: left + delay})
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
	for {
		data, wait := to.next(time.Since(f.began))
		if data != nil {
			to.received.Add(int64(len(data)))
			_, _ = to.device.Write(data) // a packet may be lost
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
			return first.data, 0
		}
		if first.due, first.passed = p.down.pass(first.due, len(first.data)); first.passed {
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
