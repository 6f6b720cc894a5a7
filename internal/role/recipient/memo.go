package recipient

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/mech/disk"
	"baton/internal/mech/home"
)

// A memo is what the home keeps of a delivery for good, so that a received
// package can be checked when no relay has it any more. The number in each file's
// name is its format.
type memo struct {
	dir string
	id  delivery.ID
}

const memoKind = "received"

func openMemo(h *home.Home, id delivery.ID) (*memo, error) {
	dir, err := h.WorkDir(memoKind, id.String())
	return &memo{dir, id}, err
}

func (m *memo) listingFile() string { return filepath.Join(m.dir, "listing.1") }

// listing returns the encoded listing, or nil if it is missing or damaged.
func (m *memo) listing() []byte {
	stored, err := disk.ReadAtMost(m.listingFile(), digest.Size+listing.MaxEncodedBytes)
	if err != nil || len(stored) < digest.Size || digest.Hash(stored) != m.sum(stored[digest.Size:]) {
		return nil
	}
	return stored[digest.Size:]
}

func (m *memo) keepListing(encoded []byte) error {
	sum := m.sum(encoded)
	return fault.Local.Wrap(disk.WriteFile(m.listingFile(), slices.Concat(sum[:], encoded), 0o600))
}

func (m *memo) sum(encoded []byte) digest.Hash { return digest.Sum("kept listing", m.id[:], encoded) }

// markBytes is how much of each piece's nonce is kept. The nonce is a keyed hash
// of the plaintext.
const markBytes = 4

// marks tell which pieces changed, once a lot's root has shown that some did.
// They never pass a piece, so losing them costs only precision.
type marks struct{ file *os.File }

func (m *memo) openMarks() (marks, error) {
	file, err := os.OpenFile(filepath.Join(m.dir, "marks.1"), os.O_RDWR|os.O_CREATE, 0o600)
	return marks{file}, fault.Local.Wrap(err)
}

func (m marks) close() { _ = m.file.Close() }

func (m marks) set(index int, sealed []byte) {
	_, _ = m.file.WriteAt(sealed[:markBytes], int64(index)*markBytes)
}

func (m marks) match(index int, mark [markBytes]byte) bool {
	var kept [markBytes]byte
	_, err := m.file.ReadAt(kept[:], int64(index)*markBytes)
	return err == nil && bytes.Equal(kept[:], mark[:])
}
