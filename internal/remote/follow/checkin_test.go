package follow

import (
	"math/rand/v2"
	"testing"
)

func TestOtherProgramsFilesAreNoNews(t *testing.T) {
	const capacity, disk, relays = 10e9, 8e9, 8
	reading := func(lots, others int64) Report {
		return Report{Free: disk - lots - others, Withheld: capacity - disk + others}
	}
	rng := rand.New(rand.NewPCG(1, 1))
	for _, lots := range []int64{0, 1e9} {
		for range 1000 {
			now := reading(lots, rng.Int64N(100e6))
			if spaceMoved(reading(lots, 0), now, now, capacity, relays) {
				t.Fatalf("with %d bytes of lots, %+v is reported", lots, now)
			}
		}
	}
	for name, c := range map[string]struct{ told, now Report }{
		"a disk that fills":      {reading(0, 0), reading(0, 1e9)},
		"a few new lots":         {reading(0, 0), reading(10e6, 0)},
		"the last lot's release": {reading(1, 0), reading(0, 0)},
		"a disk with room again": {Report{Free: capacity - 1, Withheld: 1}, Report{Free: capacity}},
	} {
		if !spaceMoved(c.told, c.now, c.now, capacity, relays) {
			t.Errorf("%s is not reported", name)
		}
	}
}
