package disk

import (
	"sync"
	"time"
)

var overdue sync.Map // the paths that still owe a late answer

// AskWithin returns the result of a call that only reads path, unless that takes longer than patience. The call then
// goes on, and until it has ended, others about that path give up at once.
func AskWithin[T any](path string, patience time.Duration, read func() T) (result T, answered bool) {
	if _, hung := overdue.Load(path); hung {
		return result, false
	}
	answer := make(chan T, 1)
	go func() { answer <- read() }()
	select {
	case result = <-answer:
		return result, true
	case <-time.After(patience):
	}
	overdue.Store(path, true)
	go func() {
		<-answer
		overdue.Delete(path)
	}()
	return result, false
}
