package recipient

import (
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
)

const (
	ledgerFormat = 1
	// The file is the format, the last progress step signed, and a bit for each piece.
	// After that comes room for a witness of each piece, which is mostly a hole.
	stepAt, bitsAt = 1, 2
)

// A ledger is a file beside the partial data that records which pieces were written. It is never synced: after a
// kill it is exact, and any error from a power cut is found when the kept pieces are checked. It is safe for
// concurrent use.
type ledger struct {
	file ledgerFile
	mu   sync.Mutex
	data []byte
}

// newLedger takes over file. It keeps the file's contents if resume is set, and otherwise clears them.
func newLedger(file *os.File, pieces int, resume bool) (*ledger, error) {
	l := &ledger{file: file, data: ledgerData(pieces)}
	if _, err := io.ReadFull(file, l.data); err == nil && resume && l.data[0] == ledgerFormat {
		return l, nil
	}
	clear(l.data)
	l.data[0] = ledgerFormat
	if _, err := file.WriteAt(l.data, 0); err != nil {
		return nil, fault.Local.Wrap(errors.Join(err, file.Close()))
	}
	return l, nil
}

type ledgerFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// blankLedger returns a ledger that lasts for one run, for a destination that knows by itself what it has kept.
func blankLedger(pieces int) *ledger { return &ledger{file: noFile{}, data: ledgerData(pieces)} }

func ledgerData(pieces int) []byte { return make([]byte, bitsAt+(pieces+7)/8) }

type noFile struct{}

func (noFile) ReadAt([]byte, int64) (int, error)      { return 0, io.EOF }
func (noFile) WriteAt(p []byte, _ int64) (int, error) { return len(p), nil }
func (noFile) Close() error                           { return nil }

func (l *ledger) close() { _ = l.file.Close() }

// snapshot returns a test for the pieces that are noted now.
func (l *ledger) snapshot() func(index int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return (&ledger{data: slices.Clone(l.data)}).has
}

func (l *ledger) has(index int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.data[bitsAt+index/8]&(1<<(index%8)) != 0
}

func (l *ledger) add(index int) error {
	return l.update(bitsAt+index/8, func(b byte) byte { return b | 1<<(index%8) })
}

func (l *ledger) remove(index int) error {
	return l.update(bitsAt+index/8, func(b byte) byte { return b &^ (1 << (index % 8)) })
}

// A witness lets a rerun check a piece of which only some bytes are wanted, and so on disk.
type witness struct {
	piece  digest.Hash // of the sealed piece
	wanted digest.Hash // of that hash, and the piece's wanted bytes
}

func (l *ledger) witnessAt(index int) int64 { return int64(len(l.data)) + int64(index)*2*digest.Size }

func (l *ledger) setWitness(index int, w witness) error {
	_, err := l.file.WriteAt(slices.Concat(w.piece[:], w.wanted[:]), l.witnessAt(index))
	return fault.Local.Wrap(err)
}

// witness returns a piece's witness. If none can be read, the result matches no bytes.
func (l *ledger) witness(index int) witness {
	var both [2 * digest.Size]byte
	_, _ = l.file.ReadAt(both[:], l.witnessAt(index))
	return witness{digest.Hash(both[:digest.Size]), digest.Hash(both[digest.Size:])}
}

func (l *ledger) step() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return int(l.data[stepAt])
}

func (l *ledger) setStep(step int) error {
	return l.update(stepAt, func(byte) byte { return byte(step) })
}

func (l *ledger) update(at int, change func(byte) byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.data[at] = change(l.data[at])
	_, err := l.file.WriteAt(l.data[at:at+1], int64(at))
	return fault.Local.Wrap(err)
}
