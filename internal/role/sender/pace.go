package sender

import (
	"time"

	"baton/internal/mech/transport"
)

const (
	// From this round trip on, one flow is too slow to say much about the link.
	longRoundTrip = 15 * time.Millisecond

	// On a short link a piece should take about this long. More flows would only
	// delay its copies, and lose more bytes to a kill.
	shortTarget      = 400 * time.Millisecond
	shortFlightBytes = 40 << 20
	shortLeast       = 4
	shortFirst       = 12

	// A long link starts with one flow for most lots of a row, and adds more for
	// as long as each new one leaves the others nearly as fast.
	longLeast       = 48
	longFlightBytes = 160 << 20
	longSlowdown    = 1.3
)

// A pace decides how many pieces are in flight, from how long they take.
type pace struct {
	flows      int
	pieceBytes int
	long       bool
	typical    time.Duration // a moving mean; 0 before the first piece
	firstWave  time.Duration // the sum over a long link's first pieces
	seen       int
}

func newPace(pieceBytes int) pace {
	p := pace{pieceBytes: pieceBytes}
	p.set(shortFirst)
	return p
}

func (p *pace) set(flows int) {
	least, flightBytes := shortLeast, shortFlightBytes
	if p.long {
		least, flightBytes = longLeast, longFlightBytes
	}
	p.flows = min(max(flows, least), max(flightBytes/p.pieceBytes, shortLeast), transport.MaxFlows())
}

// setRoundTrip takes the usual round trip to the relays in use.
func (p *pace) setRoundTrip(roundTrip time.Duration) {
	if long := roundTrip >= longRoundTrip; long != p.long {
		p.long, p.firstWave, p.seen = long, 0, 0
		p.set(p.flows)
	}
}

// observe takes the time in which a piece reached a holder.
func (p *pace) observe(took time.Duration) {
	if p.typical == 0 {
		p.typical = took
	}
	p.typical += (took - p.typical) / 16
	target := shortTarget
	if p.long {
		if p.seen++; p.seen <= longLeast {
			p.firstWave += took
			return
		}
		target = time.Duration(longSlowdown * float64(p.firstWave) / longLeast)
	}
	if took < target {
		p.set(p.flows + 1)
	} else {
		p.set(p.flows - 1)
	}
}

// patience returns how long a piece may take before it goes to another holder.
func (p *pace) patience() time.Duration {
	if p.typical == 0 {
		return 2 * time.Minute
	}
	return 2*time.Second + 4*p.typical
}
