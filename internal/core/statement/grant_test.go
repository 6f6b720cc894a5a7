package statement_test

import (
	"bytes"
	"slices"
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/lab/kit/lotkit"
)

// Keepers put the grant into their orders, and relays into their lots' files.
func TestAnOpenedGrantHasNoPadding(t *testing.T) {
	w := lotkit.NewWorld(1, 1)
	grant := w.NewDelivery(lotkit.Shape(2, 1, 2, 4096), 3).Grant
	padded := grant
	padded.Votes = append(slices.Clone(grant.Votes), grant.Votes[0], signed.Message{Body: make([]byte, 1<<20)})
	a, err := padded.Open(w.Network)
	if err != nil || !bytes.Equal(codec.Encode(a.Grant), codec.Encode(grant)) {
		t.Fatalf("the padding was kept, or the grant refused: %v", err)
	}
}

func FuzzGrant(f *testing.F) {
	w := lotkit.NewWorld(1, 1)
	honest := codec.Encode(w.NewDelivery(lotkit.Shape(2, 1, 2, 4096), 3).Grant)
	f.Add(honest)
	f.Fuzz(func(t *testing.T, data []byte) {
		grant, _ := codec.Decode[statement.Grant](data)
		if a, err := grant.Open(w.Network); err == nil && !bytes.Equal(codec.Encode(a.Grant), honest) {
			t.Fatalf("%x passed for a grant", data)
		}
	})
}
