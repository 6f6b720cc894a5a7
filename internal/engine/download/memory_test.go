package download_test

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/lab/seeded/world"
)

// What holders have sent and the disk does not have yet is fetched again after a kill.
func TestAKillAtAnyMomentLosesLittle(t *testing.T) {
	for _, roundTrip := range []time.Duration{10 * time.Millisecond, 30 * time.Millisecond, 50 * time.Millisecond} {
		for name, line := range map[string]world.Line{
			"limit":    {Up: 10e9, Down: 10e9, Limit: 200e6},
			"no limit": {Up: 1600 * mbit, Down: 1600 * mbit},
		} {
			t.Run(fmt.Sprint(roundTrip, " ", name), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, planned(t, 1<<30), 8, roundTrip)
				r.user.SetLine(line)
				for _, m := range r.relays {
					m.SetLine(world.Line{Region: 1, Up: 1000 * mbit, Down: 1000 * mbit})
				}
				var most int64
				for at := time.Duration(0); at < 6*time.Second; at += 20 * time.Millisecond {
					r.After(at, func() {
						unwritten := -int64(len(r.got) * r.g.SealedBytes())
						for _, m := range r.relays {
							unwritten += m.DataOut
						}
						most = max(most, unwritten)
					})
				}
				r.fetch(time.Minute).mustSucceed(t, 6500*time.Millisecond, 0.02)
				if t.Logf("at most %d bytes were unwritten", most); most > 64<<20 {
					t.Error("that is over 64 MiB")
				}
			})
		}
	}
}

func TestManySlowHoldersEachGetAPiece(t *testing.T) {
	h := haul{"", 1e9, lineOf(1000), continents, 200, []float64{5, 10, 20}, nil}
	r, end := h.run(t, 1)
	if t.Logf("it took %s and %d bytes", end.took, r.user.PeakMemory); end.took > 20*time.Second || r.user.PeakMemory > 200e6 {
		t.Error("that is over 20 s or 200 MB")
	}
}
