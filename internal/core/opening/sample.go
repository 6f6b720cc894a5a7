package opening

import (
	"iter"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
)

// A sample is few enough reads for a spinning disk to do in a moment.
const sampleRanges, sampleRangeBytes = 32, 32 << 10

// Contents are a package's files, end to end.
type Contents interface {
	ReadAt(p []byte, off int64) error
}

// Sample returns a secret that only someone with nearly the same files can compute: a hash of ranges from all over
// them, including the first and the last bytes.
func Sample(id delivery.ID, contents Contents, size int64) (digest.Hash, error) {
	s := NewSampler(size)
	for off, part := range s.ranges() {
		if err := contents.ReadAt(part, off); err != nil {
			return digest.Hash{}, err
		}
	}
	return s.Sum(id), nil
}

// A Sampler makes a [Sample] from bytes that pass anyway, in any order.
type Sampler struct {
	size  int64
	bytes []byte // of all ranges, end to end
}

// NewSampler returns one for contents of that size.
func NewSampler(size int64) *Sampler {
	return &Sampler{size, make([]byte, min(size, sampleRanges*sampleRangeBytes))}
}

// ranges yields where each range lies in the contents, and the room for its bytes.
func (s *Sampler) ranges() iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		for at := 0; at < len(s.bytes); at += sampleRangeBytes {
			skipped := (s.size - int64(len(s.bytes))) * int64(at/sampleRangeBytes) / (sampleRanges - 1)
			if !yield(int64(at)+skipped, s.bytes[at:min(at+sampleRangeBytes, len(s.bytes))]) {
				return
			}
		}
	}
}

// Add takes p, which stands at off in the contents. It replaces any earlier bytes of that place.
func (s *Sampler) Add(p []byte, off int64) {
	for start, part := range s.ranges() {
		if from := max(start, off); from < min(start+int64(len(part)), off+int64(len(p))) {
			copy(part[from-start:], p[from-off:])
		}
	}
}

// Sum returns the sample, once all of the contents have been added.
func (s *Sampler) Sum(id delivery.ID) digest.Hash { return digest.Sum("sample", id[:], s.bytes) }
