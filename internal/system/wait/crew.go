package wait

import "context"

// A Crew runs Work for each key of a set that changes. It is for one goroutine.
type Crew[K comparable] struct {
	Work    func(context.Context, K)
	running map[K]func() // each function ends its key's work, and waits for it
}

// Set starts the work for the keys that are new, and ends that for all others. With no keys, nothing is left running.
func (c *Crew[K]) Set(ctx context.Context, keys ...K) {
	before := c.running
	c.running = make(map[K]func(), len(keys))
	for _, key := range keys {
		if stop := before[key]; stop != nil {
			c.running[key] = stop
			delete(before, key)
		} else if c.running[key] == nil {
			c.running[key] = c.start(ctx, key)
		}
	}
	for _, stop := range before {
		stop()
	}
}

func (c *Crew[K]) start(ctx context.Context, key K) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		c.Work(ctx, key)
	}()
	return func() { cancel(); <-done }
}
