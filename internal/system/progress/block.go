package progress

import (
	"slices"
	"strings"
)

// A block is a cause on the user's own side for which a way to the network is shut, such as a proxy's refusal.
type block struct {
	way   string
	cause error
}

// Block notes why a way is shut. The work may get by without it, so the cause is
// shown only once the work waits or gives up. Any progress forgets it.
func (t *Tracker) Block(way string, cause error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.block = block{way, cause}
}

// Unblock notes that some ways are open.
func (t *Tracker) Unblock(ways ...string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if slices.Contains(ways, t.block.way) {
		t.block = block{}
	}
}

// WaitForPeers is [Tracker.Wait] with a list of the peers that were tried. While a way is shut, only the cause of that is shown.
func (t *Tracker) WaitForPeers(tried string) {
	t.mu.Lock()
	t.tried = tried
	t.mu.Unlock()
	t.Wait(tried)
}

// waiting returns what the user is told that the work waits for. The caller holds the lock.
func (t *Tracker) waiting() string {
	if t.block.cause != nil && t.state.Waiting == t.tried {
		return t.block.cause.Error()
	}
	return t.block.before(t.state.Waiting)
}

// before puts the cause ahead of what the work says that it waits for, unless that names it too.
func (b block) before(waiting string) string {
	switch {
	case b.cause == nil || strings.Contains(waiting, b.cause.Error()):
		return waiting
	case waiting == "":
		return b.cause.Error()
	}
	return b.cause.Error() + "; " + waiting
}
