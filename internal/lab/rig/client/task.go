package client

import (
	"context"
	"os"

	"baton/internal/lab/cluster"
)

// running is a call under way.
type running interface {
	Done() <-chan struct{}
	Signal(os.Signal) error
	Wait() cluster.Result
}

func (c Call) start(ctx context.Context) running {
	if c.Drive == nil {
		return c.As.Start(ctx, c.Args...)
	}
	ctx, stop := context.WithCancel(ctx)
	t := &task{stop: stop, done: make(chan struct{})}
	go func() {
		defer close(t.done)
		defer stop()
		t.result = c.Drive(ctx)
	}()
	return t
}

// A task is a call with no process of its own. Any signal stops it.
type task struct {
	stop   context.CancelFunc
	done   chan struct{}
	result cluster.Result
}

func (t *task) Done() <-chan struct{} { return t.done }

func (t *task) Signal(os.Signal) error {
	t.stop()
	return nil
}

func (t *task) Wait() cluster.Result {
	<-t.done
	return t.result
}
