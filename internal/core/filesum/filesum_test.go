package filesum

import (
	"math/rand/v2"
	"testing"
)

func TestASumIsTheSameHoweverTheBytesAreCut(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for range 200 {
		data := make([]byte, 1+random.IntN(1<<random.IntN(22)))
		_, _ = source.Read(data)
		var sum Sum
		for rest := data; len(rest) > 0; {
			n := random.IntN(len(rest) + 1)
			sum, rest = sum.Append(Of(rest[:n]), int64(n)), rest[n:]
		}
		if sum != Of(data) {
			t.Fatalf("the parts of %d bytes give %x, and the whole %x", len(data), sum, Of(data))
		}
		if data[random.IntN(len(data))] ^= 1; sum == Of(data) {
			t.Fatalf("a changed bit in %d bytes leaves the sum as it was", len(data))
		}
	}
}

func BenchmarkOf(b *testing.B) {
	piece := make([]byte, 1<<20)
	b.SetBytes(int64(len(piece)))
	for b.Loop() {
		Of(piece)
	}
}
