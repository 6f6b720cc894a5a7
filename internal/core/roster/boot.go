package roster

import "crypto/rand"

// A Boot is new at each start of a relay. It has three parts:
//
//   - two bytes name the relay's life, which lasts while every start finds all its lots;
//   - three are the low bits of the life's counter at this start, which rises with each change of the relay's lots;
//   - three are random, and tell apart two starts from the same disk.
//
// A relay of f6dab36 or earlier draws all eight, so each of its starts is a new life.
type Boot [8]byte

const counterBits = 24

// NewLife returns the first boot of a life other than that of last, whose counter is 1.
func NewLife(last Boot) Boot {
	b := last
	for b.sameLife(last) {
		rand.Read(b[:2])
	}
	return b.Next(1)
}

// Next returns a further boot in b's life.
func (b Boot) Next(counter uint64) Boot {
	next := Boot{b[0], b[1], byte(counter >> 16), byte(counter >> 8), byte(counter)}
	rand.Read(next[5:])
	return next
}

// Upholds reports whether what a relay signed under some boot, at that value of its counter, still counts under b.
// It does not after a start with an empty disk, or with a copy of the disk from before it was signed.
func (b Boot) Upholds(signedUnder Boot, counter uint64) bool {
	atStart := uint64(b[2])<<16 | uint64(b[3])<<8 | uint64(b[4])
	return b == signedUnder || b.sameLife(signedUnder) && (atStart-counter)%(1<<counterBits) < 1<<(counterBits-1)
}

func (b Boot) sameLife(other Boot) bool { return [2]byte(b[:]) == [2]byte(other[:]) }
