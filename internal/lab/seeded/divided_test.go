package seeded

import (
	"runtime"
	"testing"

	"baton/internal/lab/kit/long"
)

func TestADividedWorldGivesOneRunOnAnyNumberOfCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	run := func(seed uint64, cores int) uint64 {
		runtime.GOMAXPROCS(cores)
		result := randomFaults.Run(seed, func(net *Network) error {
			net.Divide()
			return nil
		})
		if result.Broken != nil {
			t.Errorf("seed %d on %d cores: %v", seed, cores, result.Broken)
		}
		return result.Hash
	}
	for seed := range uint64(long.Or(4, 1)) {
		if one, two := run(seed, 1), run(seed, 2); one != two {
			t.Errorf("seed %d has the hash %x on one core, and %x on two", seed, one, two)
		}
	}
}
