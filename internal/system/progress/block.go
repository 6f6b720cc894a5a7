package progress

import (
	"slices"
	"strings"
)

// A block is something on the user's own side that blocks a route to the network, such as a proxy's refusal.
type block struct {
	way   string
	cause error
}

// Block notes why the route way is blocked. The work may succeed without that route, so the cause is shown only once
// the work waits or gives up. Any progress clears it.
func (t *Tracker) Block(way string, cause error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.block = block{way, cause}
}

// Unblock notes that some routes are open.
func (t *Tracker) Unblock(ways ...string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if slices.Contains(ways, t.block.way) {
		t.block = block{}
	}
}

// WaitForPeers is like [Tracker.Wait], with a list of the peers that were tried. While a route is blocked, only the
// block's cause is shown. hint, which may be "", is the user's next step if the work gives up.
func (t *Tracker) WaitForPeers(tried, hint string) {
	t.mu.Lock()
	t.tried, t.hint = tried, hint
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

// before puts the block's cause in front of the text waiting, unless that text already contains it.
func (b block) before(waiting string) string {
	switch {
	case b.cause == nil || strings.Contains(waiting, b.cause.Error()):
		return waiting
	case waiting == "":
		return b.cause.Error()
	}
	return b.cause.Error() + "; " + waiting
}
