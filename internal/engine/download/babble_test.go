package download_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/engine/machine"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/lies/babble"
)

// A babbling relay answers as any other, and says more.
type babbling struct {
	*relay
	babble.Babbler
	oneIn int
}

func (b *babbling) Step(now time.Time, event machine.Event, out *machine.Effects) {
	b.Interject(event, b.oneIn, out)
	b.relay.Step(now, event, out)
}

// Each lot has three holders, so one is always sound.
func TestTwoRelaysThatSayAnythingSpoilNoDownload(t *testing.T) {
	long.Only(t)
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			g := shape(16<<10<<random.IntN(3), 2+random.IntN(4), 1+random.IntN(2), 1+random.IntN(12), 1+random.IntN(6))
			r := newRig(t, g, 3+random.IntN(3), near)
			for _, m := range r.relays[:2] {
				m.Start(&babbling{relay: m, Babbler: babble.Babbler{Rand: random, Geometry: g}, oneIn: 1 + random.IntN(4)}, babble.Beside(m.Node, func(job machine.Job) {
					m.Buffer(job.(fill).buffer).Put(0, job.(fill).Range, true)
				}))
			}
			r.fetch(10*time.Minute, r.randomPart(random)...).mustSucceed(t, 3*time.Minute, 1000)
		})
	}
}
