package sched

// A run is the pieces of a lot that have one rank. They lie together on each holder's disk, so
// every further holder that gives some of them seeks and reads for little. One peer therefore gives
// a run, unless the lot falls behind. All of this only orders the work, and never blocks it.

import (
	"slices"
	"time"

	"baton/internal/engine/tuning"
)

// A run names the peer that last began a piece of a lot, and that piece's rank.
type run struct {
	peer *peer
	rank int64
}

// runLead is how many ranks a lot may fall behind before other peers break into its run.
const runLead = 2

// keepsRuns is false near the end, where lots must end together whatever that costs the holders.
func (s *Scheduler) keepsRuns() bool {
	return s.config.Runs && s.End().Sub(s.now) > tuning.LongWait
}

// urgency is the rank of a source's lot as its peer sees it: sooner in the middle of its own
// run, and later while others serve the lot in the middle of theirs.
func (o *source) urgency(others int) int64 {
	switch l := o.lot; {
	case l.run.rank != l.rank:
	case l.run.peer == o.peer:
		return l.rank - runLead
	case others > 0:
		return l.rank + runLead
	}
	return o.lot.rank
}

// isAnothers reports whether c is coming in good time from other peers than p.
func (c *piece) isAnothers(p *peer) bool {
	return c.mixed && len(c.spans) > 0 && !slices.ContainsFunc(c.spans, func(a *span) bool { return a.spare || a.flow.peer == p })
}

// needsHelp reports whether a peer had better add to another's piece than start the next.
func (s *Scheduler) needsHelp(begun, next *piece) bool {
	takes := timeFor(begun.missing.length(), s.rate(begun.spans[0].flow.peer))
	return next.rank >= begun.rank+runLead || takes > s.End().Sub(s.now)/2 || takes > slowPiece && s.room() < next.bytes
}

// slowPiece is how long one peer may keep a buffer to itself while buffers are short.
const slowPiece = 500 * time.Millisecond
