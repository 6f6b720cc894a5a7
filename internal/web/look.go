package web

import (
	"sync"
	"time"
)

// lookTimeout is how long a download's folder may keep the rest of the page waiting.
const lookTimeout = 2 * time.Second

// unanswered has the folders in which a call of [lookInto] has timed out and not yet returned.
var unanswered sync.Map

// lookInto returns what look finds in a folder, which may be on a share that has stopped answering. A system call
// that hangs there can't be cancelled, so after a timeout lookInto makes no new call until the hung one has returned.
func lookInto[T any](folder string, look func() T) (found T, answered bool) {
	if _, silent := unanswered.Load(folder); silent {
		return found, false
	}
	answer := make(chan T, 1)
	go func() { answer <- look() }()
	select {
	case found = <-answer:
		return found, true
	case <-time.After(lookTimeout):
	}
	unanswered.Store(folder, true)
	go func() { <-answer; unanswered.Delete(folder) }()
	return found, false
}
