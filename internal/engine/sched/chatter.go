package sched

import (
	"errors"
	"time"
)

// These limit what a peer may send beside the bytes of pieces.
const (
	answerBytes  = 64 << 10 // for each frame that the machine sends it
	chatterBytes = 1 << 20  // beyond those, at once
	chatterPart  = 16       // and in the long run, one part in this many of the line
)

var errChatter = errors.New("it floods the link with frames that nobody asked for")

// chatter is the bytes that a peer has sent beyond its allowance for answers. It is negative while answers are still
// owed.
type chatter struct {
	excess int64
	at     time.Time
}

// floods counts a frame's bytes. If they are too many, the peer is down until its share of the line has paid for them.
func (s *Scheduler) floods(p *peer, bytes int) bool {
	c, rate := &p.chatter, s.lineRate()/chatterPart
	if c.excess > 0 {
		c.excess = max(c.excess-int64(rate*s.now.Sub(c.at).Seconds()), 0)
	}
	if c.excess, c.at = c.excess+int64(bytes), s.now; c.excess <= chatterBytes {
		return false
	}
	s.fail(p, errChatter)
	p.rest.until = s.now.Add(timeFor(c.excess, rate))
	return true
}
