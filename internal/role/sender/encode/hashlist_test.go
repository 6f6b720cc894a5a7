package encode

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cespare/xxhash/v2"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/listing"
	"baton/internal/core/parity"
	"baton/internal/engine/upload"
	"baton/internal/files/mhl"
	"baton/internal/lab/kit/treetest"
	"baton/internal/system/disk"
)

// A memoryFile counts the bytes that are read of it.
type memoryFile struct {
	data []byte
	read atomic.Int64
}

func (f *memoryFile) ReadAt(p []byte, off int64) error {
	f.read.Add(int64(copy(p, f.data[off:])))
	return nil
}

// A listedRun encodes a file of six rows, and makes its hash list.
type listedRun struct {
	*Encoder
	t    *testing.T
	file *memoryFile
}

func newListedRun(t *testing.T) listedRun {
	file := &memoryFile{data: make([]byte, 23*geometry.Align-7)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(file.data)
	g := geometry.Geometry{ListingBytes: 1, ContentBytes: int64(len(file.data)), PieceBytes: geometry.Align, Data: 4, Parity: 1, StripeRows: 6}
	j, err := OpenJournal(disk.Disk{}, t.TempDir(), delivery.ID{})
	treetest.Must(t, err)
	t.Cleanup(j.Close)
	r := listedRun{&Encoder{Geometry: g, Listing: []byte{1}, Contents: file, Sender: identity.NewKey(), Journal: j, Code: parity.New(g)}, t, file}
	r.restart()
	return r
}

func (r listedRun) restart() {
	r.Hasher = mhl.List{Listing: &listing.Listing{Entries: []listing.Entry{{Kind: listing.File, Size: r.Geometry.ContentBytes}}}}.NewHasher()
	encoded, err := r.EncodedRows()
	treetest.Must(r.t, errors.Join(err, r.ResumeList(&upload.Earlier{Encoded: encoded})))
}

// send encodes some rows, and ends as an interrupted run does.
func (r listedRun) send(first, end int) {
	for row := first; row < end; row++ {
		into := slices.Collect(slices.Chunk(make([]byte, r.Geometry.Width()*r.Geometry.SealedBytes()), r.Geometry.SealedBytes()))
		_, _, err := r.Encode(r.t.Context(), 0, row, into)
		treetest.Must(r.t, err)
	}
	ended, cancel := context.WithCancel(r.t.Context())
	cancel()
	r.KeepList(ended, &ReadBack{})
}

func (r listedRun) wantHash() {
	r.t.Helper()
	if got, want := r.Hasher.Hashes()[0], xxhash.Sum64(r.file.data); got != want {
		r.t.Errorf("the list has %x, and the file %x", got, want)
	}
}

func TestAHashListCostsNoReadAlsoAcrossARerun(t *testing.T) {
	r := newListedRun(t)
	r.send(0, 4)
	r.restart()
	r.send(4, 6)
	if r.wantHash(); r.file.read.Load() != r.Geometry.ContentBytes {
		t.Errorf("%d bytes were read, of %d", r.file.read.Load(), r.Geometry.ContentBytes)
	}
}

func TestHashesOfRowsThatTheJournalHasLostAreNotUsed(t *testing.T) {
	r := newListedRun(t)
	r.send(0, 4)
	treetest.Must(t, r.Journal.hashes.Truncate(0))
	r.file.data[0]++
	r.restart()
	r.send(0, 6)
	r.wantHash()
}

func TestBytesThatWereNotSentGetIntoNoHashList(t *testing.T) {
	r := newListedRun(t)
	r.send(0, 6)
	treetest.Must(t, r.Journal.forgetList())
	r.restart()
	r.file.data[0]++
	if err := r.Compare(t.Context(), 0); !errors.Is(err, ErrChanged) {
		t.Fatal(err)
	}
	r.file.data[0]--
	for row := range 6 {
		treetest.Must(t, r.Compare(t.Context(), row))
	}
	r.wantHash()
}
