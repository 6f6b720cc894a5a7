package sender

import (
	"cmp"
	"time"

	"baton/internal/mech/flows"
	"baton/internal/mech/transport"
)

const (
	// From this round trip on, a link needs more flows and more bytes in flight.
	longRoundTrip = 15 * time.Millisecond
	// A call that takes longer than this has met a queue, and more flows would add to it.
	farthest = 350 * time.Millisecond
	// So has one that takes this much longer than the first connections did.
	leastQueue = 80 * time.Millisecond
	// The same holds for pieces that take this long.
	jamTime = 4 * time.Second

	// The first flows would send the package in this time, if each piece took
	// firstRoundTrips, as it does in slow start. A quicker upload is short anyway.
	firstTime, firstRoundTrips      = 20 * time.Second, 7
	leastFirstFlows, mostFirstFlows = 8, 96
	// A package of this size goes all at once.
	tinyBytes = 2 << 20
	// More flows than a slow link needs overrun its queue, and some then starve.
	leastFlows = 5
	// Bytes in flight are sent again after a kill, and have no copies yet.
	shortFlightBytes, longFlightBytes = 48 << 20, 160 << 20

	// Enough pieces are in flight for them to take this many times as long as
	// they did at best, since flows idle between pieces and back off after a loss.
	headroom = 1.5
	// That time is no less than what rides out busy relays. Only a trial by the
	// tuner takes it beyond some round trips, since the link may have been full
	// from the start.
	leastFlightTime, mostFlightRoundTrips = 250 * time.Millisecond, 9

	// Without BBR, loss holds a flow to some 50 kB a round trip or less. So from this
	// round trip on, pieces go in parts of at least partBytes, on a flow each.
	partsRoundTrip, partBytes, mostParts = 50 * time.Millisecond, 48 << 10, 10
	// Such flows bear a full link well, and are slower, so more is kept in flight.
	partsFirstFlows, partsFactor = 44, 1.2

	// The bytes that have left are counted in jumps of up to socketBytes.
	grainBytes = 64 * socketBytes
)

// A pace decides how many pieces are in flight, and when one is late.
type pace struct {
	flows.Tuner
	pieces, pieceBytes int
	roundTrips         sample        // to the holders that took the last pieces
	roundTrip          time.Duration // their mean
	recent             sample        // the times that the last pieces took
	typical            time.Duration // their median; 0 before the first
	best               time.Duration // the lowest that it has been
	quiet              time.Duration // the round trip of the empty link
	opening            int64         // the bytes that were sent before the first piece
	bearsLoss          bool
	arrived            int64   // pieces
	gaps               sample  // between arrivals, on average, while each of the last pieces travelled
	peak               float64 // pieces a second, fading
}

func newPace(pieces, pieceBytes int) pace {
	p := pace{pieces: pieces, pieceBytes: pieceBytes}
	p.Tuner = flows.NewTuner(max(leastFirstFlows, flows.ForPieces(pieces, mostFirstFlows/3)), p.flowsFor(shortFlightBytes), time.Now())
	p.Grain = grainBytes
	return p
}

func (p *pace) flowsFor(flightBytes int) int {
	return min(max(flightBytes/p.pieceBytes, 4), transport.MaxFlows())
}

// update lets the tuner try more flows, unless the first are still under way, pieces
// are in a jam, or the end is too near for a trial to pay. Too many flows make some
// crawl, and the last of those hold up the handoff.
func (p *pace) update(left int64, timeLeft time.Duration, now time.Time) {
	const trialWaves = 12
	p.Frozen = p.arrived < int64(p.Limit) || timeLeft < trialWaves*p.typical
	p.Shed = p.typical > p.jam()
	p.Update(left, max(p.roundTrip, min(p.typical, 2*time.Second)/4), now)
}

// jam returns the time for a piece that only a queue explains.
func (p *pace) jam() time.Duration {
	const roundTrips = 20
	return max(jamTime, roundTrips*p.quiet)
}

// slack reports whether the link carries much less than it can.
func (p *pace) slack() bool { return p.Rate < 0.75*p.peak*float64(p.pieceBytes) }

// crawlTime returns the time for a piece beyond which its connection is not used
// again. Congestion control remembers a bad spell for dozens of round trips.
func (p *pace) crawlTime() time.Duration {
	return max(2*cmp.Or(p.usual(), p.patience()), 8*p.roundTrip, time.Second)
}

// usual returns the time of a piece, which the last stragglers don't push up.
func (p *pace) usual() time.Duration { return min(p.typical, p.best*3/2) }

// start takes the round trip to the holder that a piece goes to.
func (p *pace) start(roundTrip time.Duration, client *transport.Client) {
	if len(p.roundTrips) == 0 {
		p.quiet, p.opening = client.QuietRoundTrip(), client.Link().Sent()
	}
	p.bearsLoss = client.BearsLoss()
	p.roundTrips.add(roundTrip)
	if p.roundTrip = min(p.roundTrips.mean(), p.quiet+leastQueue, farthest); p.roundTrip < longRoundTrip {
		p.Most = p.flowsFor(shortFlightBytes)
		p.Limit = min(p.Limit, p.Most)
		return
	}
	if p.Most = p.flowsFor(longFlightBytes); p.typical == 0 && len(p.roundTrips) >= min(leastFirstFlows, p.pieces) {
		p.Widen(p.firstFlows())
	}
}

// firstFlows returns how many pieces to start a long link with.
func (p *pace) firstFlows() int {
	first := int(float64(p.pieces) * firstRoundTrips * p.roundTrip.Seconds() / firstTime.Seconds())
	if p.pieces <= mostFirstFlows {
		first = min(p.pieces, max(tinyBytes/p.pieceBytes, first))
	} else if p.parts(p.roundTrip) > 1 {
		first = min(first, partsFirstFlows)
	}
	if queued := p.queued(); queued > 0 {
		first = min(first, int(float64(p.opening)/queued.Seconds()*jamTime.Seconds())/p.pieceBytes)
	}
	return min(first, mostFirstFlows)
}

// queued returns how long calls wait on the sender's own link, if that is beyond
// doubt. A link that the first handshakes and orders fill is a slow one.
func (p *pace) queued() time.Duration { return max(p.roundTrips.mean()-p.quiet-leastQueue, 0) }

// parts returns in how many parts a piece should go to a holder that is so far away.
// On a link that was full from the start they would only add to its queue.
func (p *pace) parts(roundTrip time.Duration) int {
	if p.bearsLoss || min(roundTrip, p.quiet) < partsRoundTrip || p.queued() > 0 || p.best > p.jam() {
		return 1
	}
	return max(min(p.pieceBytes/partBytes, mostParts, transport.MaxFlows()*7/8/p.Limit), 1)
}

// observe takes the time in which a piece reached a holder, and the pieces that
// had arrived when it set out.
func (p *pace) observe(took time.Duration, before int64) {
	const fadeWaves = 48
	p.arrived++
	p.recent.add(took)
	p.gaps.add(took / time.Duration(p.arrived-before))
	if p.typical = p.recent.quantile(0.5); p.arrived <= leastFirstFlows || p.typical < p.best {
		p.best = p.typical
	}
	p.peak = max(p.peak*(1-1/float64(fadeWaves*p.Limit)), 1/max(p.gaps.quantile(0.4), time.Microsecond).Seconds())
	flight := max(min(time.Duration(headroom*float64(p.best)), mostFlightRoundTrips*p.roundTrip), leastFlightTime)
	if p.parts(p.roundTrip) > 1 {
		flight = time.Duration(partsFactor * float64(flight))
	}
	p.Least = max(int(p.peak*flight.Seconds()), leastFlows)
	p.Widen(min(p.Least, p.Limit+2))
}

// patience returns how long a piece may take before it goes to another holder.
func (p *pace) patience() time.Duration {
	if p.typical == 0 {
		return 2 * time.Minute
	}
	return 2*time.Second + 4*p.typical
}

// tailPatience returns how long a piece may take before a second try races it,
// once the link has nothing else to carry.
func (p *pace) tailPatience() time.Duration {
	switch {
	case p.typical == 0:
		return 2*time.Second + 10*p.roundTrip
	case p.roundTrip < longRoundTrip:
		return 300*time.Millisecond + p.usual()
	default:
		return p.usual() + p.roundTrip
	}
}
