package transport

import (
	"sync"
	"sync/atomic"

	"baton/internal/core/identity"
	"baton/internal/core/share"
	"baton/internal/system/wait"
)

// spliceBytes is the most that a splice holds in each direction.
const spliceBytes = recordBytes + headBytes

// splices are the connections that a middle relay or a gateway passes on. They share
// one rate, and their payers take turns at it, however many connections each has.
type splices struct {
	throttle throttle
	bytes    atomic.Int64

	mu     sync.Mutex
	queues map[payer]*queue
}

// A payer is an account, or one of the keys that share an account.
type payer struct {
	account share.Account
	key     identity.ID
}

type queue struct {
	turn wait.Mutex
	// large lets one large step at a time wait for the turn, so that a handshake does not wait behind all of its
	// payer's pieces.
	large   wait.Mutex
	credit  int // the bytes that are left of its last turn; guarded by turn
	splices int
}

func newSplices(rate int64) *splices {
	return &splices{throttle: newThrottle(rate), queues: map[payer]*queue{}}
}

// join copies bytes both ways until either end closes, and calls moved after each step. Each step waits for the turn
// of every payer in payers, which lists the most specific payer first.
func (s *splices) join(caller, target *socket, moved func(fromTarget bool), payers ...payer) {
	var queues []*queue
	for _, p := range payers {
		queues = append(queues, s.count(p, 1))
		defer s.count(p, -1)
	}
	var both sync.WaitGroup
	both.Go(func() { s.pass(caller, target, queues, func() { moved(false) }) })
	s.pass(target, caller, queues, func() { moved(true) })
	both.Wait()
}

func (s *splices) count(p payer, change int) *queue {
	s.mu.Lock()
	defer s.mu.Unlock()
	q := s.queues[p]
	if q == nil {
		q = new(queue)
		s.queues[p] = q
	}
	if q.splices += change; q.splices == 0 {
		delete(s.queues, p)
	}
	return q
}

// take waits until bytes may pass. Every turn has the same size, and a payer keeps what a step leaves of it. So
// payers get the same bytes, whether their steps are small or large.
func (s *splices) take(bytes int, queues []*queue, closed <-chan struct{}) {
	if bytes > expressBytes {
		queues[0].large.Lock()
		defer queues[0].large.Unlock()
	}
	for _, q := range queues {
		q.turn.Lock()
		defer q.turn.Unlock()
	}
	account, turn := queues[len(queues)-1], min(s.throttle.turnBytes, spliceBytes)
	if bytes <= account.credit {
		account.credit -= bytes
	} else if turn > 0 && s.throttle.take(turn, false, nil, closed) {
		account.credit += turn - bytes
	}
}

func (s *splices) pass(from, to *socket, queues []*queue, moved func()) {
	defer from.Close()
	defer to.Close()
	buffer := s.throttle.turn(make([]byte, spliceBytes))
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		n += from.readReady(from, buffer[n:])
		s.take(n, queues, to.closed)
		if _, err := to.Write(buffer[:n]); err != nil {
			return
		}
		s.bytes.Add(int64(n))
		moved()
	}
}
