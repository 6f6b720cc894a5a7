package recipient

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"

	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/listing"
	"baton/internal/system/progress"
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

// Hash lists are made through this reader.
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

// counted are contents that count their reads.
type counted struct {
	memory
	reads atomic.Int32
}

func (c *counted) ReadAt(p []byte, off int64) error {
	c.reads.Add(1)
	return c.memory.ReadAt(p, off)
}

func TestAHashListReadsOnlyThePiecesThatCameEarly(t *testing.T) {
	for early, order := range map[int32][]int{0: {1, 2, 3}, 1: {2, 1, 3}} {
		sums, files := noted(t)
		disk := &counted{memory: files}
		sums.startHashes(t.Context())
		sums.pass(1, []byte("XXXX"), sums.note(1, []byte("XXXX")), nil)
		for _, index := range order {
			plain := files[4*(index-1) : min(4*index, len(files))]
			sums.pass(index, plain, sums.note(index, plain), disk)
		}
		sums.awaitTrail()
		hashes, err := sums.Hashes(t.Context(), Options{Progress: progress.New(nil)}, t.TempDir()) // there is nothing to read there
		check(t, err)
		if want := []uint64{xxhash.Sum64String("aaaaaa"), xxhash.Sum64String("bbb"), xxhash.Sum64String("cc")}; !slices.Equal(hashes[1:], want) || disk.reads.Load() != early {
			t.Errorf("the order %v gives %x after %d reads, want %x after %d", order, hashes[1:], disk.reads.Load(), want, early)
		}
	}
}

// slow are contents on a disk that needs a second for each read.
type slow struct{ memory }

func (s slow) ReadAt(p []byte, off int64) error {
	time.Sleep(time.Second)
	return s.memory.ReadAt(p, off)
}

func TestAWriterWaitsOnlyWhileAHashListCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sums, files := noted(t)
		sums.startHashes(t.Context())
		defer sums.stopTrail()
		for at, want := range []time.Duration{0, time.Second, time.Second} { // each begins a file that the piece after it ends
			index, began := 3-at, time.Now()
			plain := files[4*(index-1) : min(4*index, len(files))]
			sums.pass(index, plain, sums.note(index, plain), slow{files})
			if sums.letTrailGain(); time.Since(began) != want {
				t.Errorf("the writer of piece %d waits %s, want %s", index, time.Since(began), want)
			}
		}
	})
}

func TestProgressNeverRunsBackwards(t *testing.T) {
	sums, _ := noted(t)
	tracker := progress.New(nil)
	m := newMeter(sums.geometry, tracker, "receiving", 11)
	for at, step := range []struct {
		do    func(int)
		index int
		want  int64
	}{{m.see, 1, 4}, {m.unsee, 1, 4}, {m.see, 1, 4}, {m.see, 2, 8}, {m.see, 3, 10}, {m.see, 3, 10}} {
		if step.do(step.index); tracker.Snapshot().Done != step.want {
			t.Errorf("step %d shows %d bytes, want %d", at, tracker.Snapshot().Done, step.want)
		}
	}
}
