package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

// paceEvery is how often a paced line asks for its limit, while it moves bytes.
const paceEvery = 200 * time.Millisecond

// throttles are those of a line's two directions.
type throttles struct{ up, down throttle }

// A pacer gives a line a limit that changes.
type pacer struct {
	limit   func(moved int64) int64
	began   time.Time
	due     atomic.Int64 // the time since began at which limit is asked again
	current atomic.Pointer[throttles]

	mu        sync.Mutex
	listeners map[*func(float64)]bool
}

// NewPacedLine returns a line whose limit, for each direction, is what limit returns: bytes a second, or 0 for none.
// limit gets the bytes that the line has moved so far, and must not block.
func NewPacedLine(limit func(moved int64) int64) *Line {
	p, rate := &pacer{limit: limit, began: time.Now(), listeners: map[*func(float64)]bool{}}, limit(0)
	p.current.Store(&throttles{newThrottle(rate), newThrottle(rate)})
	return &Line{pacer: p}
}

// throttles returns those that apply now. A turn must be cut and taken by the same throttle.
func (l *Line) throttles() *throttles {
	p := l.pacer
	if p == nil {
		return &l.fixed
	}
	if now, due := time.Since(p.began), p.due.Load(); int64(now) >= due && p.due.CompareAndSwap(due, int64(now+paceEvery)) {
		p.set(p.limit(l.Sent() + l.Received()))
	}
	return p.current.Load()
}

func (p *pacer) set(rate int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if float64(rate) == p.current.Load().up.limit() {
		return
	}
	p.current.Store(&throttles{newThrottle(rate), newThrottle(rate)})
	for tell := range p.listeners {
		(*tell)(float64(rate))
	}
}

// OnLimit gives tell each new limit of a paced line, until stop is called. tell must neither
// block nor use the line.
func (l *Line) OnLimit(tell func(limit float64)) (stop func()) {
	p := l.pacer
	if p == nil {
		return func() {}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.listeners[&tell] = true
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.listeners, &tell)
	}
}
