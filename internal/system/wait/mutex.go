package wait

import (
	"context"
	"sync"
)

// A Mutex is a lock that may be held across a sleep or a network call. The fake time of
// testing/synctest goes on while a goroutine waits for it, but would stand still for a [sync.Mutex].
// The zero value is unlocked.
type Mutex struct {
	once sync.Once
	held chan struct{}
}

// Lock waits for its turn. Callers get the lock in the order in which they came.
func (m *Mutex) Lock() { _ = m.LockContext(context.Background()) }

// LockContext is [Mutex.Lock], but fails without the lock if ctx ends first.
func (m *Mutex) LockContext(ctx context.Context) error {
	m.once.Do(func() { m.held = make(chan struct{}, 1) })
	select {
	case m.held <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Unlock must follow a Lock.
func (m *Mutex) Unlock() { <-m.held }

// OnceValue is [sync.OnceValue] for a function that sleeps or calls the network; see [Mutex].
func OnceValue[T any](f func() T) func() T {
	var turn Mutex
	once := sync.OnceValue(f)
	return func() T {
		turn.Lock()
		defer turn.Unlock()
		return once()
	}
}

// OnceValues is [OnceValue] for a function that may fail.
func OnceValues[T any](f func() (T, error)) func() (T, error) {
	var err error
	once := OnceValue(func() (value T) { value, err = f(); return value })
	return func() (T, error) {
		value := once()
		return value, err
	}
}
