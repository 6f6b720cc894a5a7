package sched

// A download's flows overflow the queue of a slow link, and leave another connection a twentieth of it. One
// window for all of them keeps the queue short, but idles the link a little. So it is only tried now and then,
// and kept for as long as somebody else takes up the room. See journal/neighbours.md.

import (
	"time"

	"baton/internal/engine/tuning"
)

// sharing is the state of that window.
type sharing struct {
	mostOwed   float64       // by all flows together, or 0 for no bound
	mean, peak float64       // the download's rate over some seconds, and the best of that under this window
	judgeAt    time.Time     // when the window is next tried, or judged
	pausedTill time.Time     // while it is set, a pause has to show that the queue is on this link
	leastQueue time.Duration // that pongs have met since that pause began
}

func (s *Scheduler) bounded() bool { return s.mostOwed > 0 }

// owesEnough reports whether the window is full.
func (s *Scheduler) owesEnough() bool {
	return s.bounded() && (float64(s.link.owed) >= s.mostOwed || s.now.Before(s.pausedTill))
}

// mayShare reports whether this is a long download on a slow link, whose gauges show the link's own queue.
func (s *Scheduler) mayShare() bool {
	return s.inRuns && s.config.Limit == 0 && s.now.Sub(s.opened) > tuning.ShareTry && s.busyness() < 0.5 && len(s.gauges) == gauges &&
		s.best < tuning.MostShared && max(s.best, s.peak) > tuning.LeastShared
}

// judgeWindow begins a try of the window, or ends it unless a neighbour is seen to fill the link.
func (s *Scheduler) judgeWindow() {
	paused := !s.pausedTill.IsZero()
	switch {
	case !s.mayShare():
		s.endWindow()
	case s.now.Before(s.judgeAt):
	case !s.bounded():
		if s.trial.width == 0 {
			s.sharing = sharing{mostOwed: s.onThePaths(), mean: s.link.rate(0), peak: s.link.rate(0), judgeAt: s.now.Add(tuning.ShareTry)}
		}
	case paused && s.leastQueue < tuning.SharedQueue/2:
		s.pausedTill, s.judgeAt = time.Time{}, s.now.Add(tuning.ShareTry)
	case paused:
		for _, f := range s.gauges {
			f.peer.roundTrip = min(f.peer.roundTrip+s.leastQueue, tuning.Patience/2)
		}
		s.endWindow()
	case s.mean > (1+tuning.OwnShare)/2*s.peak:
		s.endWindow()
	default: // a longer route looks like a neighbour's queue, but no pause drains it
		s.pausedTill, s.leastQueue = s.now.Add(s.gauges[0].peer.roundTrip+tuning.Slack), s.gauges[0].queue
		s.judgeAt = s.pausedTill.Add(tuning.Patience)
	}
}

// onThePaths returns what the flows must owe to keep their rates with a short queue. Each has a span that has partly come.
func (s *Scheduler) onThePaths() (bytes float64) {
	for f := range s.allFlows() {
		if f.owed > 0 {
			bytes += f.rate(0)*(f.peer.roundTrip+2*tuning.SharedQueue).Seconds() + leastSpan/2
		}
	}
	return bytes
}

func (s *Scheduler) endWindow() {
	if s.bounded() {
		s.sharing = sharing{judgeAt: s.now.Add(tuning.ShareRest)}
	}
}

// steerWindow follows each pong of a gauge. It aims at a short queue, as long as the download keeps its share.
func (s *Scheduler) steerWindow() {
	const meanOf, steerOver = 32, 20 // pongs
	const afterAGap, underItsShare = 1.03, 1.01
	if !s.bounded() || len(s.gauges) < gauges {
		return
	}
	queue := min(s.gauges[0].queue, s.gauges[1].queue)
	if !s.pausedTill.IsZero() {
		s.leastQueue = min(s.leastQueue, queue)
		return
	}
	s.mean += (s.link.rate(0) - s.mean) / meanOf
	s.peak = max(s.peak, s.mean)
	switch {
	case queue <= tuning.Jitter:
		s.mostOwed *= afterAGap
	case s.link.rate(0) < tuning.OwnShare*s.peak:
		s.mostOwed *= underItsShare
	default:
		s.mostOwed += (tuning.SharedQueue - min(queue, 3*tuning.SharedQueue)).Seconds() * max(s.peak, s.mostOwed/tuning.Slack.Seconds()) / steerOver
	}
	s.mostOwed = max(min(s.mostOwed, 2*float64(s.link.owed)), 2*leastWindow)
}
