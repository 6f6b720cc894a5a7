package bucket

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/files/dest"
	"baton/internal/files/endpoint"
	"baton/internal/files/objectstore"
	"baton/internal/lab/kit/treetest"
)

func orderOf(name string, size int64) objectstore.Order {
	l := &listing.Listing{Name: name, Entries: []listing.Entry{{Kind: listing.File, Size: size}}}
	return objectstore.Order{Version: dest.Version{Listing: l}, Out: "s3://b/in"}
}

func (f *fake) store(t *testing.T) Store {
	folder := t.TempDir()
	return Store{f.Client, func(delivery.ID) string { return folder }}
}

func open(t *testing.T, s Store, order objectstore.Order) *deposit {
	opened, err := s.Open(t.Context(), order)
	treetest.Must(t, err)
	t.Cleanup(func() { _ = opened.Close() })
	return opened.(*deposit)
}

// against is the check of a recipient who has verified data.
func against(data []byte) endpoint.Check {
	return func(_ context.Context, files endpoint.Reader, ranges []listing.Range) (wrong []listing.Range, _ error) {
		for _, r := range ranges {
			got := make([]byte, r.Length)
			if err := files.ReadAt(got, r.Off); err != nil {
				return nil, err
			} else if !bytes.Equal(got, data[r.Off:r.End()]) {
				wrong = append(wrong, r)
			}
		}
		return wrong, nil
	}
}

func TestPartsFitEveryObjectThatAServerTakes(t *testing.T) {
	for _, size := range []int64{1, smallestPart * maxParts, smallestPart*maxParts + 1, 6e12, maxParts * maxPartBytes} {
		if part := partBytes(size); part*maxParts < size || part > maxPartBytes {
			t.Errorf("%d bytes have parts of %d", size, part)
		}
	}
	// So many parts are sent, one waits for them, and the rest of the horizon fills the next.
	if scratch := (filesAtOnce+1)*partBytes(6e12) + horizonBytes; scratch > 4e9 {
		t.Errorf("6 TB in one object need %d bytes of scratch", scratch)
	}
}

func TestWhatAServerCannotHoldIsRefusedWithNoRequest(t *testing.T) {
	f := newFake(t, nil)
	f.hook = func(http.ResponseWriter, *http.Request) bool { t.Error("the server is called"); return true }
	f.server = "https://account.r2.cloudflarestorage.com" // only for its limit: the requests would go to the fake
	for want, order := range map[string]objectstore.Order{"holds at most 5.5 TB": orderOf("a", 6e12), "the limit is 1024": orderOf(strings.Repeat("n", 1022), 1)} {
		_, err := f.store(t).Open(t.Context(), order)
		if wantFailure(t, err, fault.Local, want); !errors.As(err, new(dest.Unfit)) {
			t.Errorf("the sender would not be told why: %v", err)
		}
	}
}

func TestLargePartsFillInScratchFilesInAnyOrder(t *testing.T) {
	const piece = 1<<20 - 40
	f, data := newFake(t, nil), random(2*smallestPart+99)
	d := open(t, f.store(t), orderOf("a", int64(len(data))))
	d.spool.inMemory = 0
	treetest.Must(t, d.Settle(t.Context(), nil))
	for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(len(data)/piece + 1) {
		for range 2 {
			treetest.Must(t, d.WriteAt(data[i*piece:min((i+1)*piece, len(data))], int64(i*piece)))
		}
	}
	_, err := d.Commit(t.Context(), against(data))
	treetest.Must(t, err)
	if got, _ := f.get("in/a"); !bytes.Equal(got, data) {
		t.Error("the object has other bytes")
	}
	if left, err := os.ReadDir(d.spool.folder); err != nil || len(left) > 0 {
		t.Errorf("the scratch folder has %v: %v", left, err)
	}
}

func TestWhatTheScratchDiskSpoilsIsNotSent(t *testing.T) {
	f := newFake(t, nil)
	d := open(t, f.store(t), orderOf("a", 4))
	d.spool.inMemory = 0
	treetest.Must(t, errors.Join(d.Settle(t.Context(), nil), d.WriteAt([]byte("ab"), 0)))
	_, err := d.spool.units[unitID{0, 1}].file.WriteAt([]byte("X"), 0)
	treetest.Must(t, err)
	_ = d.WriteAt([]byte("cd"), 2) // it may return before the upload fails
	_, err = d.Commit(t.Context(), against([]byte("abcd")))
	if wantFailure(t, err, fault.Local, "the disk gives other bytes"); len(f.objects) > 0 {
		t.Errorf("the bucket has %q", f.objects)
	}
}

func TestALargeObjectIsSetAsideInParts(t *testing.T) {
	old := random(smallestPart + 5)
	f, order := newFake(t, map[string][]byte{"in/a": old}), orderOf("a", 1)
	order.Consent.Replace = []int{0}
	d := open(t, f.store(t), order)
	d.copyBytes = smallestPart
	treetest.Must(t, errors.Join(d.Settle(t.Context(), nil), d.WriteAt([]byte{1}, 0)))
	_, err := d.Commit(t.Context(), against([]byte{1}))
	treetest.Must(t, err)
	if kept, _ := f.get(strings.TrimPrefix(d.Outcome().OldFiles, "s3://b/") + "/a"); !bytes.Equal(kept, old) || len(d.notes.uploads) > 0 {
		t.Errorf("%d bytes are kept, and %d uploads are open", len(kept), len(d.notes.uploads))
	}
}

func TestAnEarlierVersionCanBeReadAfterAnUploadHasFailed(t *testing.T) {
	f := newFake(t, map[string][]byte{"in/old": []byte("abcd")})
	d, got := open(t, f.store(t), orderOf("a", 1)), make([]byte, 4)
	copies, err := d.Copies(t.Context(), orderOf("old", 4).Version)
	treetest.Must(t, err)
	defer copies[0].Close()
	d.fail(errors.New("access denied"))
	if err := copies[0].ReadAt(got, 0); err != nil || string(got) != "abcd" {
		t.Errorf("it reads %q: %v", got, err)
	}
}

func TestOneCommandAtATimeFillsAPlace(t *testing.T) {
	s := newFake(t, nil).store(t)
	open(t, s, orderOf("a", 1))
	if _, err := s.Open(t.Context(), orderOf("a", 1)); !errors.Is(err, dest.ErrBusy) {
		t.Errorf("got %v", err)
	}
}

func TestATornNoteSpoilsNoOther(t *testing.T) {
	path := t.TempDir() + "/notes"
	treetest.Must(t, os.WriteFile(path, []byte(`{"place":"s3://b/a"}`+"\n"+`{"entry":1,"saved":"one"}`+"\n"+`{"entry":2,"sav`), 0o600))
	n, err := openNotes(path, note{})
	treetest.Must(t, err)
	treetest.Must(t, n.add(note{Entry: 3, voucher: voucher{ETag: "three"}}))
	n.close()
	if r, err := recall(path); err != nil || len(r.saved) != 2 || r.saved[1].ETag != "one" || r.saved[3].ETag != "three" {
		t.Errorf("got %v, %v", r, err)
	}
}

func TestAFreeKeyMayAnswerForbidden(t *testing.T) {
	f, data := newFake(t, nil), []byte("abcd")
	f.hook = func(w http.ResponseWriter, r *http.Request) bool {
		_, etag := f.get(strings.TrimPrefix(r.URL.Path, "/b/"))
		if r.Method == http.MethodHead && etag == "" {
			w.WriteHeader(http.StatusForbidden)
		}
		return r.Method == http.MethodHead && etag == ""
	}
	d := open(t, f.store(t), orderOf("a", 4))
	treetest.Must(t, errors.Join(d.Settle(t.Context(), nil), d.WriteAt(data, 0)))
	_, err := d.Commit(t.Context(), against(data))
	treetest.Must(t, err)
}

// BenchmarkScratchForSixTerabytes writes the first parts of such an object for a server that takes none, until the
// writes wait. The first piece comes last within each horizon, as it does beside a stalled relay.
func BenchmarkScratchForSixTerabytes(b *testing.B) {
	s, piece := newSpool(b.TempDir()), make([]byte, blockBytes)
	defer s.close()
	size, peak := partBytes(6e12), int64(0)
	ctx, cancel := context.WithTimeout(b.Context(), 30*time.Second)
	defer cancel()
	for start := int64(0); ctx.Err() == nil; start += horizonBytes {
		for off := start + horizonBytes - blockBytes; off >= start; off -= blockBytes {
			full, err := s.write(unitID{0, int32(off / size)}, size, piece, off%size)
			if peak += blockBytes; full != nil {
				_, _ = s.admit(ctx, full) // the rest of the horizon is written all the same
			}
			treetest.Must(b, err)
		}
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(peak)/1e9, "GB-scratch")
	b.ReportMetric(float64(memory.Sys)/1e6, "MB-memory")
}
