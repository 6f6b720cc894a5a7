package mhl

import (
	"math/rand/v2"
	"testing"

	"github.com/cespare/xxhash/v2"

	"baton/internal/core/listing"
	"baton/internal/system/progress"
)

func TestHashesAreRightInAnyOrderAndCostNoReadInOrder(t *testing.T) {
	const piece = 16
	l := &listing.Listing{Entries: []listing.Entry{{Kind: listing.Folder}}}
	for _, size := range []int64{5, 0, 100, 3, 52} {
		l.Entries = append(l.Entries, listing.Entry{Kind: listing.File, Size: size})
	}
	contents, ends := make([]byte, l.ContentBytes()), l.Layout()
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
	for seed := range uint64(50) {
		h, random, read := List{Listing: l}.NewHasher(), rand.New(rand.NewPCG(seed, 0)), 0
		for off := int64(0); off < int64(len(contents)); off += piece {
			at := off
			if seed > 0 && random.IntN(4) == 0 {
				at = random.Int64N(int64(len(contents)) - piece)
				h.Add(make([]byte, piece), at)
				h.Forget(listing.Range{Off: at, Length: piece})
			}
			h.Add(contents[at:at+piece], at)
		}
		hashes, err := h.Finish(t.Context(), func(p []byte, off int64) error {
			read += copy(p, contents[off:])
			return nil
		}, progress.New(nil))
		if err != nil || seed == 0 && read > 0 {
			t.Fatalf("seed %d: read %d bytes: %v", seed, read, err)
		}
		for i, e := range l.Entries {
			if hashes[i] != xxhash.Sum64(contents[ends[i]-e.Size:ends[i]]) {
				t.Errorf("seed %d: entry %d has a wrong hash", seed, i)
			}
		}
	}
}
