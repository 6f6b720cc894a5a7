package host

import (
	"context"
	"sync"
	"sync/atomic"

	"baton/internal/engine/machine"
)

// AtOnce is the lane of jobs that never wait. Each is done in its place among the
// effects of its step, while no other step can run.
const AtOnce = -1

// A lane is the jobs that wait for the same workers.
type lane struct {
	queue   []machine.Job
	workers int
	free    int // of those, how many will look at the queue before they end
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
	if l.queue = append(l.queue, job); len(l.queue) > l.free && l.workers < h.config.Workers[number] {
		l.workers++
		l.free++
		h.spawn(func(ctx context.Context) { h.work(ctx, l) })
	}
}

// work does a lane's jobs until none waits. A job that follows from the last one
// so runs on the same core, and wakes no other.
func (h *Host) work(ctx context.Context, l *lane) {
	h.lock()
	for len(l.queue) > 0 && h.phase == running {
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
	l.workers--
	l.free--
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
