package recipient

import (
	"os"
	"path/filepath"

	"baton/internal/core/fault"
	"baton/internal/home/memo"
)

// markBytes is how much of each piece's nonce is kept. The nonce is a keyed hash
// of the plaintext.
const markBytes = 4

// marks keep a few bytes of each piece's nonce. They tell which pieces have changed, once a lot's root has shown
// that some did. They never verify a piece for a receipt, so losing them costs only precision.
type marks struct{ file *os.File }

func openMarks(m *memo.Memo) (marks, error) {
	file, err := os.OpenFile(filepath.Join(m.Dir, "marks.1"), os.O_RDWR|os.O_CREATE, 0o600)
	return marks{file}, fault.Local.Wrap(err)
}

func (m marks) close() { _ = m.file.Close() }

func (m marks) set(index int, sealed []byte) {
	_, _ = m.file.WriteAt(sealed[:markBytes], int64(index)*markBytes)
}

// get returns zeros for a piece that has no mark.
func (m marks) get(index int) (mark [markBytes]byte) {
	_, _ = m.file.ReadAt(mark[:], int64(index)*markBytes)
	return mark
}

func (m marks) has(index int) bool { return m.get(index) != [markBytes]byte{} }

func (m marks) match(index int, mark [markBytes]byte) bool { return m.get(index) == mark }
