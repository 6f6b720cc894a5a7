package rig

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/lab/rig/lines"
	"baton/internal/lab/workload"
	"baton/internal/system/wait"
)

// Plain TCP shows what the lines and the machines allow. Some users move 20 s of bytes at once,
// senders up and recipients down, over new connections to the hosts of random reachable relays.
const (
	plainOneIn = 3 // of the senders and of the recipients, which asks the relays for less than the peak does
	plainFlows = 16
	plainLimit = 2 * workload.LeastNeed
	// The far end of an upload answers each block with a byte.
	plainBlock = 4096
	up, down   = 'u', 'd'
)

func (r *run) timePlainTCP(ctx context.Context) error {
	r.say("timing plain TCP")
	peers := slices.DeleteFunc(slices.Clone(r.relays), func(p *lines.Port) bool { return p.OutboundOnly })
	for _, p := range peers {
		if p.Remote {
			continue
		}
		var listener net.Listener
		if err := p.Inside(func() (err error) {
			listener, err = net.ListenTCP("tcp4", &net.TCPAddr{Port: int(p.Spare().Port())})
			return err
		}); err != nil {
			return err
		}
		defer listener.Close()
		go servePlain(listener)
	}
	start, err := r.meet(ctx, "listening")
	if err != nil {
		return err
	}
	_ = wait.Sleep(ctx, time.Until(start))
	var users sync.WaitGroup
	seen := map[bool]int{}
	for _, t := range r.users {
		if seen[t.sends()]++; seen[t.sends()]%plainOneIn == 1 && !t.port.Remote {
			users.Go(func() {
				outcome := r.movePlain(ctx, t, peers)
				r.note(func(p *Played) { p.Plain = append(p.Plain, outcome) })
			})
		}
	}
	users.Wait()
	_, err = r.meet(ctx, "timed")
	return err
}

func servePlain(listener net.Listener) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		go func() {
			defer conn.Close()
			block := make([]byte, plainBlock)
			if _, err := conn.Read(block[:1]); err == nil && block[0] == down {
				pour(conn)
			}
			for _, err := io.ReadFull(conn, block); err == nil; _, err = io.ReadFull(conn, block) {
				_, _ = conn.Write(block[:1]) // the next read tells
			}
		}()
	}
}

// pour writes until conn is closed.
func pour(conn net.Conn) {
	var err error
	for zeros := make([]byte, 64<<10); err == nil; {
		_, err = conn.Write(zeros)
	}
}

func (r *run) movePlain(ctx context.Context, t *traveller, peers []*lines.Port) workload.Outcome {
	o := r.tripOf(t, "").Outcome
	o.Started, o.Bytes = 0, int64(t.PayloadRate()*workload.LeastNeed.Seconds())
	start := time.Now()
	ctx, stop := context.WithTimeout(ctx, plainLimit)
	defer stop()
	var moved atomic.Int64
	for _, peer := range rand.Perm(max(plainFlows, len(peers)))[:plainFlows] {
		go t.flowPlain(ctx, peers[peer%len(peers)].Spare().String(), func(bytes int64) {
			if moved.Add(bytes) >= o.Bytes {
				stop()
			}
		})
	}
	<-ctx.Done()
	if o.Wait, o.Moved = time.Since(start), moved.Load(); o.Moved < o.Bytes {
		o.Error = "it ran out of time"
	}
	return o
}

// flowPlain moves bytes on one connection, in the direction of t's transfer, until ctx ends. One that fails moves none.
func (t *traveller) flowPlain(ctx context.Context, addr string, moved func(bytes int64)) {
	way, worth := byte(down), int64(1)
	if t.sends() {
		way, worth = up, plainBlock
	}
	var conn net.Conn
	if t.port.Inside(func() (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, "tcp4", addr)
		return err
	}) != nil {
		return
	}
	_ = conn.(*net.TCPConn).SetLinger(0) // so that nothing drains afterwards
	context.AfterFunc(ctx, func() { conn.Close() })
	if _, err := conn.Write([]byte{way}); err == nil && way == up {
		go pour(conn)
	}
	buffer := make([]byte, 64<<10)
	for n, err := conn.Read(buffer); err == nil; n, err = conn.Read(buffer) {
		moved(int64(n) * worth)
	}
}
