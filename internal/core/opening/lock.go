package opening

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/crypto/argon2"

	"baton/internal/core/crypt"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
)

const (
	// SumBytes is the length of a [PieceSum].
	SumBytes = 8
	// hintBytes is all that a proof gives away of the sums of a lot.
	hintBytes = 2
)

// PieceSum returns the checksum of a piece's part of the contents.
func PieceSum(plain []byte) uint64 { return xxhash.Sum64(plain) }

// A Lock is a secret that only someone with all of the files can compute. A Lock with only a Sample is of format 1.
type Lock struct {
	Sample digest.Hash
	Whole  digest.Hash // of the sample and every piece's sum
	Hints  []byte      // a short hash of the sums of each data lot, which tells where other files differ
}

// NewLock returns the lock of a package. sums returns the [PieceSum] of each piece in the data lots
// of a stripe, in the order of the pieces. Those of the listing and the padding are not used.
func NewLock(g geometry.Geometry, sample digest.Hash, sums func(stripe int) ([]uint64, error)) (Lock, error) {
	lock := Lock{Sample: sample, Whole: sample}
	for stripe := range g.Stripes() {
		all, err := sums(stripe)
		if err != nil {
			return Lock{}, err
		}
		lots := make([][]byte, g.Data)
		for at, sum := range all {
			if index := g.FirstRow(stripe)*g.Data + at; index >= g.ListingPieces() && index < g.Pieces() {
				lots[at%g.Data] = binary.BigEndian.AppendUint64(lots[at%g.Data], sum)
			}
		}
		for column, lot := range lots {
			hint := digest.Sum("lot hint", sample[:], digest.Number(g.Lot(stripe, column)), lot)
			lock.Whole, lock.Hints = digest.Sum("whole contents", lock.Whole[:], lot), append(lock.Hints, hint[:hintBytes]...)
		}
	}
	return lock, nil
}

// Encode returns what [DecodeLock] takes.
func (l Lock) Encode() []byte { return slices.Concat(l.Sample[:], l.Whole[:], l.Hints) }

// DecodeLock also takes a sample alone.
func DecodeLock(encoded []byte) (l Lock, ok bool) {
	if copy(l.Sample[:], encoded) < digest.Size {
		return l, false
	}
	l.Hints = encoded[digest.Size+copy(l.Whole[:], encoded[digest.Size:]):]
	return l, true
}

// CoversAll reports whether the lock takes more than the sample.
func (l Lock) CoversAll() bool { return len(l.Hints) > 0 }

// key is slow to compute, since files that differ in one piece leave only 48 bits to guess.
func (l Lock) key() crypt.Key {
	if !l.CoversAll() {
		return crypt.Key(l.Sample)
	}
	const passes, kibibytes = 2, 32 << 10
	return crypt.Key(argon2.IDKey(l.Whole[:], l.Sample[:], passes, kibibytes, 1, digest.Size))
}
