package record

import (
	"math/rand/v2"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
)

func TestAKeyIsBarredOnlyIfMoreNodesSaySoThanMayLie(t *testing.T) {
	rng, id := rand.New(rand.NewPCG(1, 2)), delivery.ID{7}
	for range 2000 {
		faulty, answers, barring := rng.IntN(3), make([]Readers, 1+rng.IntN(5)), map[identity.ID]int{}
		for i := range answers {
			answer := &answers[i]
			answer.Closed = rng.IntN(2) == 0
			for k := range byte(5) {
				key, times := identity.ID{k}, rng.IntN(3)*min(int(k), 1) // the first is never listed
				for range times {
					answer.Marks = append(answer.Marks, markOf(id, key))
				}
				if times > 0 != answer.Closed {
					barring[key]++
				}
			}
		}
		agreed := AgreedReaders(answers, faulty)
		for k := range byte(5) {
			if key := (identity.ID{k}); agreed.Bars(id, key) != (barring[key] > faulty) {
				t.Fatalf("%d answers bar key %d and %d may lie, but the result is %+v", barring[key], k, faulty, agreed)
			}
		}
	}
}
