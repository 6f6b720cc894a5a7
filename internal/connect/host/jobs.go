package host

import (
	"context"
	"sync"
	"sync/atomic"

	"baton/internal/engine/machine"
)

// AtOnce is the lane of jobs that never block. The host does each such job in order among the effects of its step,
// while no other step can run.
const AtOnce = -1

// A lane is the jobs that wait for the same workers.
type lane struct {
	queue   []machine.Job
	workers int
	free    int // of those, how many will look at the queue before they rest
	// resting holds the other workers that have no job, the most recent last. Workers are reused because a new
	// goroutine for each job would have to grow a new stack, none of which is in the cache.
	resting []chan struct{}
}

func (h *Host) enqueue(job machine.Job) {
	number := 0
	if h.config.Lane != nil {
		number = h.config.Lane(job)
	}
	if number == AtOnce {
		if event := h.do(job); event != nil {
			h.inbox.add(event)
		}
		return
	}
	l := &h.lanes[number]
	switch l.queue = append(l.queue, job); {
	case len(l.queue) <= l.free:
	case len(l.resting) > 0:
		last := len(l.resting) - 1
		l.resting[last] <- struct{}{}
		l.resting, l.free = l.resting[:last], l.free+1
	case l.workers < h.config.Workers[number]:
		l.workers++
		l.free++
		h.spawn(func(ctx context.Context) { h.work(ctx, l) })
	}
}

// dismiss ends the workers that rest.
func (l *lane) dismiss() {
	for _, wake := range l.resting {
		close(wake)
	}
	l.workers, l.resting = l.workers-len(l.resting), nil
}

// work does a lane's jobs until it is dismissed. So a job that results from the previous job runs on the same core,
// and wakes no other core.
func (h *Host) work(ctx context.Context, l *lane) {
	wake := make(chan struct{}, 1)
	h.lock()
	for h.phase == running {
		if len(l.queue) == 0 {
			l.resting, l.free = append(l.resting, wake), l.free-1
			h.unlock()
			if _, wanted := <-wake; !wanted {
				return
			}
			h.lock()
			continue
		}
		job := l.queue[0]
		l.queue[0], l.queue = nil, l.queue[1:]
		l.free--
		h.unlock()
		event := h.do(job)
		h.lock()
		if l.free++; event != nil && ctx.Err() == nil {
			h.step(event)
		}
	}
	h.unlock()
}

// An inbox holds posted events until the host's lock is free.
type inbox struct {
	filled atomic.Bool
	mu     sync.Mutex
	events []machine.Event
}

// add reports whether the inbox was empty.
func (i *inbox) add(event machine.Event) (first bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.events = append(i.events, event)
	return !i.filled.Swap(true)
}

func (i *inbox) take() (events []machine.Event) {
	i.mu.Lock()
	defer i.mu.Unlock()
	events, i.events = i.events, nil
	i.filled.Store(false)
	return events
}
