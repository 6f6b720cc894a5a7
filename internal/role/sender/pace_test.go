package sender

import (
	"testing"
	"time"
)

// opened returns the pace of a package whose first orders took roundTrip.
func opened(pieces, pieceBytes int, quiet, roundTrip time.Duration) *pace {
	p := newPace(pieces, pieceBytes)
	p.quiet, p.opening, p.roundTrip = quiet, 170_000, quiet
	p.roundTrips.add(roundTrip)
	return &p
}

func TestALongLinkStartsWideAndInParts(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	p := opened(910, 600<<10, roundTrip, roundTrip+10*time.Millisecond)
	if flows := p.firstFlows() * p.parts(roundTrip); flows < 300 {
		t.Errorf("without BBR it starts with %d flows", flows)
	}
	if p.bearsLoss = true; p.parts(roundTrip) != 1 || p.firstFlows() < 50 {
		t.Errorf("with BBR it starts with %d pieces in %d parts", p.firstFlows(), p.parts(roundTrip))
	}
}

// The orders' 170 kB wait 0.7 s on a link of 2 Mbit/s.
func TestAQueueOnASlowLinkIsNotTakenForDistance(t *testing.T) {
	const quiet, pieceBytes = 200 * time.Millisecond, 190 << 10
	for _, pieces := range []int{70, 7000} {
		p := opened(pieces, pieceBytes, quiet, quiet+700*time.Millisecond)
		if bytes := p.firstFlows() * pieceBytes; bytes > 1_250_000 || p.parts(quiet) != 1 {
			t.Errorf("%d pieces start with %d bytes, in %d parts each", pieces, bytes, p.parts(quiet))
		}
	}
}

// Whole pieces would be slower still, so the jam would never seem to end.
func TestPartsOutlastAJam(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	p := opened(2240, 1<<20, roundTrip, roundTrip)
	for _, took := range []time.Duration{2 * time.Second, 3 * jamTime} {
		for range 40 {
			p.observe(took, max(p.arrived-40, 0))
		}
	}
	if p.parts(roundTrip) == 1 {
		t.Errorf("pieces go whole after they took %v, with %d in flight", p.typical, p.Limit)
	}
}
