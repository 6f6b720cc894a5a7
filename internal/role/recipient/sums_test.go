package recipient

import (
	"bytes"
	"slices"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/listing"
)

type memory []byte

func (m memory) ReadAt(p []byte, off int64) error {
	copy(p, m[off:])
	return nil
}

// noted returns the sums of three files in pieces of four bytes, and their contents.
func noted(t *testing.T, only ...string) (*Sums, memory) {
	t.Helper()
	files := memory("aaaaaabbbcc")
	p := &knownPackage{
		geometry: geometry.Geometry{ListingBytes: 1, ContentBytes: int64(len(files)), PieceBytes: 4, Data: 4, Parity: 1, StripeRows: 4},
		listing: &listing.Listing{Name: "film", Entries: []listing.Entry{
			{Kind: listing.Folder}, {Kind: listing.File, Name: "a", Size: 6}, {Kind: listing.File, Name: "b", Size: 3}, {Kind: listing.File, Name: "c", Size: 2},
		}},
	}
	var err error
	p.only, err = p.listing.Select(only)
	check(t, err)
	sums := newSums(p)
	for at, plain := range slices.Collect(slices.Chunk(files, 4)) {
		sums.note(1+at, plain)
	}
	return sums, files
}

func TestAReadBackFindsThePiecesWhoseWantedBytesChanged(t *testing.T) {
	sums, files := noted(t, "a", "c")
	files[6], files[10] = 'X', 'X'
	wrong, err := sums.readBack(t.Context(), files, []listing.Range{{Off: 0, Length: 6}, {Off: 9, Length: 2}}, func(int64) {})
	if check(t, err); !slices.Equal(wrong, []listing.Range{{Off: 8, Length: 3}}) {
		t.Errorf("wrong are %v", wrong)
	}
}

// Samples and hash lists are made through this reader.
func TestAGuardGivesOnlyVerifiedBytes(t *testing.T) {
	sums, files := noted(t)
	got := make([]byte, 9)
	if check(t, sums.guard(files).ReadAt(got, 2)); !bytes.Equal(got, files[2:]) {
		t.Errorf("it read %q", got)
	}
	files[7] = 'X'
	if err := sums.guard(files).ReadAt(got, 2); !fault.Local.Has(err) {
		t.Errorf("a changed byte gives %v", err)
	}
}
