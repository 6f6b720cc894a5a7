package transport

import (
	"testing"
	"time"
)

func TestTheRoundTripLeavesOutBusyCoresButNotTheWayBehindAGateway(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct{ tcp, tls, want time.Duration }{
		"busy cores":       {80 * ms, 130 * ms, 80 * ms},
		"a queue at first": {130 * ms, 82 * ms, 82 * ms},
		"a gateway":        {2 * ms, 82 * ms, 82 * ms},
		"not known":        {0, 82 * ms, 82 * ms},
	} {
		if got := roundTrip(c.tcp, c.tls); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}
