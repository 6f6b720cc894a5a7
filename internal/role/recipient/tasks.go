package recipient

import (
	"context"
	"sync"
)

// tasks owns the calls that run in the background of a command, so that their round trips overlap.
type tasks struct {
	spawn func(task func(context.Context))
	stop  func() // ends them, and waits
}

func newTasks(ctx context.Context) *tasks {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	return &tasks{
		spawn: func(task func(context.Context)) { running.Go(func() { task(ctx) }) },
		stop:  func() { cancel(); running.Wait() },
	}
}

// A future is the result of a task. Any number of goroutines may wait for it.
type future[T any] struct {
	done  chan struct{}
	value T
	err   error
}

func start[T any](t *tasks, task func(context.Context) (T, error)) *future[T] {
	f := &future[T]{done: make(chan struct{})}
	t.spawn(func(ctx context.Context) {
		defer close(f.done)
		f.value, f.err = task(ctx)
	})
	return f
}

func (f *future[T]) wait(ctx context.Context) (none T, err error) {
	select {
	case <-f.done:
		return f.value, f.err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}
