package roster_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/lab/kit/long"
)

func TestRemergeAgreesWithMerge(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for round := range long.Or(200, 20) {
		opinions := make([]roster.Opinion, 3+round%3)
		for i := range opinions {
			opinions[i] = roster.Opinion{View: roster.View{}, Settled: random.IntN(4) > 0}
		}
		last := roster.New(nil)
		for step := range 200 {
			changed := map[identity.ID]bool{}
			for range random.IntN(4) {
				relay := entry(random.IntN(12))
				relay.Free, relay.Boot[0] = random.Int64N(3), byte(random.IntN(5)/4)
				if random.IntN(20) == 0 {
					relay.Serial = entry(random.IntN(12)).Serial
				}
				changed[relay.ID] = true
				for _, opinion := range opinions {
					if n := random.IntN(10); n < 5 {
						opinion.View[relay.ID] = relay
					} else if n < 8 {
						delete(opinion.View, relay.ID)
					}
				}
			}
			want, got := roster.Merge(last, opinions, 1), roster.Remerge(last, opinions, 1, changed)
			if !slices.Equal(got.Relays(), want.Relays()) || (got == last) != (want == last) {
				t.Fatalf("round %d, step %d: got %v, want %v", round, step, got.Relays(), want.Relays())
			}
			last = got
		}
	}
}

// BenchmarkRemerge20000 has the changes of 15 s in which a tenth of the relays
// report their space each minute.
func BenchmarkRemerge20000(b *testing.B) {
	view, changed := roster.View{}, map[identity.ID]bool{}
	for n := range 20_000 {
		view[entry(n).ID] = entry(n)
	}
	last := view.Roster()
	for n := range 500 {
		relay := entry(40 * n)
		relay.Free--
		view[relay.ID], changed[relay.ID] = relay, true
	}
	opinions := slices.Repeat([]roster.Opinion{{View: view, Settled: true}}, 5)
	for b.Loop() {
		roster.Remerge(last, opinions, 1, changed)
	}
}
