package seeded

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/engine/machine"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/lies/babble"
	"baton/internal/lab/workload"
)

var babbleSeeds = flag.Int("babble-seeds", 10, "how many deliveries to make past relays that say anything")

type babbling struct {
	*Relay
	babble.Babbler
	oneIn int
	said  *int
}

func (b *babbling) Step(now time.Time, event machine.Event, out *machine.Effects) {
	b.Relay.Step(now, event, out)
	before := len(out.List)
	b.Interject(event, b.oneIn, out)
	*b.said += len(out.List) - before
}

func TestTwoRelaysThatSayAnythingSpoilNoDelivery(t *testing.T) {
	t.Parallel()
	for seed := range uint64(long.Or(*babbleSeeds, 2)) {
		said := 0
		s := Scenario{
			work: func(seed uint64) workload.Workload {
				return plain(seed, 8, 2, single(6e6, workload.Line{Mbit: 50}, workload.Line{Mbit: 50}))
			},
			prepare: func(net *Network) {
				random := rand.New(rand.NewPCG(seed, 0))
				for _, r := range net.Relays[:2] {
					b := &babbling{Relay: r, Babbler: babble.Babbler{Rand: random, Geometry: net.Deliveries[0].Geometry}, oneIn: 1 << random.IntN(6), said: &said}
					net.After(0, func() { r.Adopt(b, babble.Beside(r.Node, r.do)) })
				}
			},
			limit: time.Minute,
		}
		if result := s.Run(seed, nil); result.Broken != nil || said == 0 {
			t.Errorf("seed %d, after %d made-up effects: %v", seed, said, result.Broken)
		}
	}
}
