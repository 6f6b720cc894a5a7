package fetch

import "time"

const (
	// The pacer aims at this much more backlog than the link needs, and so finds
	// more room. It never has more than the second.
	headroom, mostHeadroom = 1.35, 2.25
	// It asks for this much less or more than the link's rate, at most.
	leastGain, mostGain = 0.85, 1.25
	// The backlog of the opening goes faster.
	firstLeastGain = 0.7
	// Rates are means over so many rounds, since bytes behind a lost packet come in a burst.
	meanRounds                  = 3
	shortestRound, longestRound = 300 * time.Millisecond, 1500 * time.Millisecond
	// Once the rate has grown by this factor, it asks for more in so many rounds.
	growing, risingRounds = 1.06, 3
	// Each such step is longer than the last by this factor.
	quickening = 1.12
	// A rate or a backlog above this share of another is as good as the same.
	nearly = 0.95

	// The opening takes the link to carry at most this many bytes a second, and the
	// package to need at least so many round trips on it.
	mostFirstRate, leastRoundTrips = 40e6, 64
	leastFirstBytes                = 1 << 20
	leastPacedBytes                = 48 << 10 // of a range
	// A timer that fires late may catch up by this much.
	paceSlack = 20 * time.Millisecond
)

// A pacer spaces the requests on a far link at about the rate that it carries.
// There each flow's own congestion control is of little use: a range is over before it
// has learned much, and flows that overrun the link together then all wait together.
// The number of flows needs no search. It follows from the rate and from how long
// a range takes, whether loss holds each flow back or not.
//
// The backlog is the bytes that were asked for and have not come. Backlog over rate is
// the time that a range takes, and the least such time is that of a link with no queue.
// The pacer steers the backlog to a little more than that time's worth.
type pacer struct {
	roundTrip  time.Duration
	firstBytes int64 // the backlog before anything is known
	asked      int64
	nextAt     time.Time

	began  tally // of this round
	rounds []tally
	age    int  // in rounds
	opened bool // the rate has once stopped growing

	rate   float64       // the bytes a second that the link is known to carry
	former float64       // and carried before a dip, which is tried again once it grows
	least  time.Duration // that a range takes; 0 until the opening's backlog is gone

	mark, growth    float64 // the rate when it last grew, and by which factor
	rising, holding int     // rounds that are left to grow in, and that were held back
}

// A tally is the bytes so far, or of some rounds.
type tally struct {
	at                       time.Time
	took                     time.Duration
	asked, received, backlog int64
}

func (t tally) rate() float64 { return float64(t.received) / t.took.Seconds() }

func sum(rounds []tally) (all tally) {
	for _, r := range rounds {
		all.took, all.asked, all.received, all.backlog = all.took+r.took, all.asked+r.asked, all.received+r.received, all.backlog+r.backlog
	}
	return all
}

// firstBytes returns how much to ask for in the first round trip.
func firstBytes(packageBytes int64, roundTrip time.Duration) int64 {
	return max(min(packageBytes/leastRoundTrips, int64(mostFirstRate*roundTrip.Seconds())), leastFirstBytes)
}

func newPacer(packageBytes, received int64, roundTrip time.Duration, now time.Time) pacer {
	return pacer{roundTrip: roundTrip, firstBytes: firstBytes(packageBytes, roundTrip), began: tally{at: now, received: received}}
}

// rangeBytes keeps the flows of a clean link near a hundred, and the requests
// below 500 a second.
func (p *pacer) rangeBytes() int {
	return max(leastPacedBytes, int(p.rate*max(p.roundTrip/96, 2*time.Millisecond).Seconds()))
}

// update ends a round if it is due. Under a long backlog a change takes longer to show.
func (p *pacer) update(received, backlog int64, now time.Time) {
	took := now.Sub(p.began.at)
	if took < max(2*p.roundTrip, shortestRound) || p.opened && took < min(timeFor(backlog, p.rate)*3/4, longestRound) {
		return
	}
	last := tally{took: took, asked: p.asked - p.began.asked, received: received - p.began.received, backlog: backlog}
	p.began = tally{at: now, asked: p.asked, received: received}
	p.rounds = append(p.rounds[max(0, len(p.rounds)+1-meanRounds):], last)
	p.age++
	if p.rise(); p.rising == 0 && p.age > meanRounds {
		if !p.opened {
			p.opened, p.rate = true, min(p.rate, sum(p.rounds).rate()/nearly)
		}
		p.settle()
	}
}

// rise learns of a higher rate.
func (p *pacer) rise() {
	recent := p.rounds
	if p.rising > 0 {
		recent = recent[max(0, len(recent)-2):]
	}
	// A backlog that clears comes faster than the link, but not faster than it was asked for.
	all := sum(recent)
	p.rate = max(p.rate, min(all.rate(), float64(all.asked)/all.took.Seconds()))
	if p.age <= meanRounds {
		p.rate = max(p.rate, recent[len(recent)-1].rate())
	}
	if p.growth = p.rate / max(p.mark, 1); p.growth > growing {
		if p.growth > mostGain*nearly {
			p.rate, p.former = max(p.rate, p.former), 0
		}
		p.mark, p.rising, p.holding = p.rate, risingRounds, 0
	} else {
		p.rising = max(p.rising-1, 0)
	}
}

// settle learns the least time of a range, and of a lower rate.
func (p *pacer) settle() {
	all, first, last := sum(p.rounds), p.rounds[0], p.rounds[len(p.rounds)-1]
	if all.received == 0 {
		return
	}
	rangeTime, gain := timeFor(all.backlog/int64(len(p.rounds)), all.rate()), p.gain(last.backlog)
	p.least = min(p.least, rangeTime)
	if p.holding++; gain > nearly && p.least > 0 {
		p.holding = 0
	}
	if p.holding < meanRounds || float64(last.backlog) < nearly*nearly*float64(first.backlog) {
		return
	}
	// Holding back does not shorten the backlog: the link is slower, or the backlog is no queue.
	switch p.holding = 0; {
	case all.rate() < nearly*gain*p.rate:
		p.former, p.rate, p.mark = max(p.former, p.rate), all.rate(), all.rate()
	case p.least > 0 && all.rate() > nearly*nearly*p.rate: // it may still be draining
	case p.least > 0:
		p.least = min(rangeTime, p.least*5/4)
	default:
		p.least = rangeTime
	}
}

// gain returns the pace as a multiple of the link's rate, once the opening is over.
func (p *pacer) gain(backlog int64) float64 {
	queued := timeFor(backlog, p.rate)
	switch {
	case p.least == 0: // quickly at first and then slowly, so that the link stays full
		return max(1-float64(queued-p.roundTrip)/float64(10*p.roundTrip), firstLeastGain)
	case p.rising > 0:
		return min(max(p.growth*quickening, mostGain), 2)
	default:
		lack := headroom*p.least.Seconds() - queued.Seconds()
		return min(max(1+lack/max(2*p.roundTrip, p.least).Seconds(), leastGain), mostGain)
	}
}

// full reports whether the backlog may not grow. The opening is generous, since new
// connections are slow, and a rate that is taken too low costs seconds.
func (p *pacer) full(backlog int64) bool {
	perRoundTrip := p.rate * p.roundTrip.Seconds()
	most := max(float64(p.firstBytes)+2.5*perRoundTrip, 4*perRoundTrip)
	if p.least > 0 {
		most = mostHeadroom * p.least.Seconds() * p.rate
	}
	return backlog > max(int64(most), leastFirstBytes)
}

// spend books a request, and sets the time of the next.
func (p *pacer) spend(bytes int, backlog int64, now time.Time) {
	pace := max(2*p.rate, float64(p.firstBytes)/p.roundTrip.Seconds())
	if p.opened {
		pace = p.rate * p.gain(backlog)
	}
	p.asked += int64(bytes)
	p.nextAt = now.Add(min(max(p.nextAt.Sub(now), -paceSlack)+timeFor(int64(bytes), pace), p.roundTrip/2))
}
