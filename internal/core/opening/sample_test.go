package opening_test

import (
	"math/rand/v2"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/opening"
)

type memory []byte

func (m memory) ReadAt(p []byte, off int64) error {
	copy(p, m[off:])
	return nil
}

func TestPiecesInAnyOrderGiveTheSampleOfTheFiles(t *testing.T) {
	const pieceBytes = 20_000
	random := rand.NewChaCha8([32]byte{})
	for _, size := range []int{0, 1, 40_000, 1 << 20, 1<<20 + 7, 5_000_001} {
		contents := make(memory, size)
		_, _ = random.Read(contents)
		sampler := opening.NewSampler(int64(size))
		sampler.Add([]byte("a piece that turns out wrong"), 0)
		for _, piece := range rand.New(random).Perm((size + pieceBytes - 1) / pieceBytes) {
			off := piece * pieceBytes
			sampler.Add(contents[off:min(off+pieceBytes, size)], int64(off))
		}
		if want, err := opening.Sample(delivery.ID{1}, contents, int64(size)); err != nil || sampler.Sum(delivery.ID{1}) != want {
			t.Errorf("%d bytes give another sample when they pass than when they are read (%v)", size, err)
		}
	}
}
