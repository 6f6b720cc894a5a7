package sender

import (
	"slices"
	"time"

	"baton/internal/mech/flows"
	"baton/internal/mech/transport"
)

const (
	// From this round trip on, a link needs more flows and more bytes in flight.
	longRoundTrip = 15 * time.Millisecond

	// The first flows grow with the round trip, since each begins in slow start.
	shortFirstFlows, longFirstFlows = 8, 32
	roundTripPerFlow                = 3 * time.Millisecond
	// More flows than a slow link needs overrun its queue, and some then starve.
	leastFlows = 5
	// Bytes in flight are sent again after a kill, and have no copies yet.
	shortFlightBytes, longFlightBytes = 48 << 20, 160 << 20

	// A flow idles for a round trip after each piece. So while pieces take less
	// than this many, the link has room for more flows.
	quickRoundTrips = 3.5
	// Nor do fewer than this time's worth ride out busy relays.
	quickFloor = 200 * time.Millisecond

	recentPieces = 31
	// The bytes that have left are counted in jumps of up to socketBytes.
	grainBytes = 64 * socketBytes
)

// A pace decides how many pieces are in flight, and when one is late.
type pace struct {
	flows.Tuner
	pieceBytes int
	roundTrip  time.Duration
	recent     []time.Duration // that the last pieces took
	typical    time.Duration   // their median; 0 before the first
}

func newPace(pieces, pieceBytes int) pace {
	p := pace{pieceBytes: pieceBytes}
	p.Tuner = flows.NewTuner(max(shortFirstFlows, flows.ForPieces(pieces, longFirstFlows)), p.flowsFor(shortFlightBytes), time.Now())
	p.Grain = grainBytes
	return p
}

func (p *pace) flowsFor(flightBytes int) int {
	return min(max(flightBytes/p.pieceBytes, 4), transport.MaxFlows())
}

// setRoundTrip takes the usual round trip to the relays in use.
func (p *pace) setRoundTrip(roundTrip time.Duration) {
	if p.roundTrip = roundTrip; roundTrip < longRoundTrip {
		p.Most = p.flowsFor(shortFlightBytes)
		p.Limit = min(p.Limit, p.Most)
		return
	}
	if p.Most = p.flowsFor(longFlightBytes); p.typical == 0 {
		p.Widen(min(int(roundTrip/roundTripPerFlow), longFirstFlows))
	}
}

// observe takes the time in which a piece reached a holder.
func (p *pace) observe(took time.Duration) {
	p.recent = append(p.recent[max(len(p.recent)-recentPieces+1, 0):], took)
	p.typical = slices.Sorted(slices.Values(p.recent))[len(p.recent)/2]
	// The median hides starved flows, so the link's rate must bear it out.
	quick := max(quickFloor, time.Duration(quickRoundTrips*float64(p.roundTrip)))
	needed := int(p.FullRate * quick.Seconds() / float64(p.pieceBytes))
	if p.Least = max(needed, leastFlows); took < quick && p.Limit < needed+needed/4 {
		p.Widen(p.Limit + 1)
	}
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
		return 300*time.Millisecond + p.typical
	default:
		return p.typical + p.roundTrip
	}
}
