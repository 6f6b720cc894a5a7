package transport

import (
	"net/netip"
	"sync"
	"sync/atomic"

	"baton/internal/system/wait"
)

// spliceBytes is the most that a splice holds in each direction.
const spliceBytes = recordBytes + headBytes

// splices are the connections that a middle relay passes on. They share one rate,
// and their callers' addresses take turns at it, however many connections each has.
type splices struct {
	throttle throttle
	bytes    atomic.Int64

	mu      sync.Mutex
	callers map[netip.Prefix]*spliceCaller
}

type spliceCaller struct {
	turn    wait.Mutex
	splices int
}

func newSplices(rate int64) *splices {
	return &splices{throttle: newThrottle(rate), callers: map[netip.Prefix]*spliceCaller{}}
}

// join passes bytes both ways until either end closes, and calls moved for each step.
func (s *splices) join(caller, attached *socket, from netip.Prefix, moved func()) {
	payer := s.count(from, 1)
	defer s.count(from, -1)
	var both sync.WaitGroup
	both.Go(func() { s.pass(caller, attached, payer, moved) })
	s.pass(attached, caller, payer, moved)
	both.Wait()
}

func (s *splices) count(from netip.Prefix, change int) *spliceCaller {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.callers[from]
	if c == nil {
		c = new(spliceCaller)
		s.callers[from] = c
	}
	if c.splices += change; c.splices == 0 {
		delete(s.callers, from)
	}
	return c
}

func (s *splices) pass(from, to *socket, payer *spliceCaller, moved func()) {
	defer from.Close()
	defer to.Close()
	buffer := s.throttle.turn(make([]byte, spliceBytes))
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		n += from.readReady(from, buffer[n:])
		payer.turn.Lock()
		s.throttle.take(n, false, nil, to.closed)
		payer.turn.Unlock()
		if _, err := to.Write(buffer[:n]); err != nil {
			return
		}
		s.bytes.Add(int64(n))
		moved()
	}
}
