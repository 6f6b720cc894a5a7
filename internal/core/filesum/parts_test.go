package filesum

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestAnyReadsLeadToAFilesSum(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 4))
		data, parts := make([]byte, 1+random.IntN(40)), &Parts{}
		for i := range data {
			data[i] = byte(random.Int())
		}
		for range random.IntN(30) {
			from := random.IntN(len(data))
			parts.Add(data[from:from+1+random.IntN(min(len(data)-from, 5))], int64(from))
		}
		unread := bytes.Clone(data) // what is noted must not be read again
		for _, r := range parts.runs {
			clear(unread[r.from:r.to])
		}
		if sum, err := parts.Complete(t.Context(), bytes.NewReader(unread), int64(len(data))); err != nil || sum != Of(data) {
			t.Errorf("seed %d: the runs %v give another sum, or %v", seed, parts.runs, err)
		}
	}
}
