package endpoints

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/files/endpoint"
)

// A memorySource is a folder of four files that is on no disk.
type memorySource struct {
	listing *listing.Listing
	data    []byte
}

func newMemorySource(seed byte) *memorySource {
	l := &listing.Listing{Name: "reel", Entries: []listing.Entry{{Kind: listing.Folder, Mode: 0o755}}}
	for i, size := range []int64{9*pieceBytes + 17, 0, 100, 50 * pieceBytes} {
		l.Entries = append(l.Entries, listing.Entry{Name: fmt.Sprint(i, ".dpx"), Kind: listing.File, Mode: 0o644, Size: size})
	}
	s := &memorySource{l, make([]byte, l.ContentBytes())}
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(s.data)
	return s
}

func (s *memorySource) ReadAt(p []byte, off int64) error {
	copy(p, s.data[off:])
	return nil
}

func (s *memorySource) Listing() *listing.Listing             { return s.listing }
func (*memorySource) Fingerprint() digest.Hash                { return digest.Hash{} }
func (*memorySource) Unchanged(context.Context) (bool, error) { return true, nil }
func (*memorySource) Changed() string                         { return "" }
func (*memorySource) NeedsSecondRead(listing.Range) bool      { return false }
func (*memorySource) Refresh()                                {}
func (*memorySource) Close() error                            { return nil }

// A stream is a destination that has room for a few pieces, and passes them on in order. While it is written, it
// can't read what it has passed on.
type stream struct {
	want  []byte // every write is compared with it
	kept  int    // the bytes of out that are from before
	spoil int    // how many commits find a byte changed

	mu      sync.Mutex
	out     []byte
	waiting map[int64][]byte
	written int
}

const horizon = 3 * pieceBytes

func (s *stream) open(context.Context, *listing.Listing, listing.Selection) (endpoint.Destination, error) {
	s.kept, s.waiting, s.written = len(s.out), map[int64][]byte{}, 0
	return s, nil
}

func (s *stream) Kept(r listing.Range) bool { return r.Off+r.Length <= int64(s.kept) }
func (*stream) Horizon() int64              { return horizon }
func (*stream) Close() error                { return nil }

func (s *stream) WriteAt(p []byte, off int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch s.written += len(p); {
	case !slices.Equal(p, s.want[off:][:len(p)]):
		return fault.Local.Errorf("the bytes for %d are not the sender's", off)
	case off+int64(len(p)) > int64(len(s.out))+horizon:
		return fault.Local.Errorf("there is no room at %d while %d is missing", off, len(s.out))
	case off < int64(len(s.out)):
		copy(s.out[off:], p)
		return nil
	}
	s.waiting[off] = slices.Clone(p)
	for next := int64(len(s.out)); s.waiting[next] != nil; next = int64(len(s.out)) {
		s.out = append(s.out, s.waiting[next]...)
		delete(s.waiting, next)
	}
	return nil
}

func (s *stream) ReadAt(p []byte, off int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if piece := s.waiting[off]; piece != nil {
		copy(p, piece)
	} else if s.Kept(listing.Range{Off: off, Length: int64(len(p))}) {
		copy(p, s.out[off:])
	} else {
		return fs.ErrNotExist
	}
	return nil
}

// Commit reads everything back, as a browser must after a download.
func (s *stream) Commit(ctx context.Context, check endpoint.Check) (string, error) {
	if s.spoil--; s.spoil >= 0 {
		s.out[20*pieceBytes]++
	}
	wrong, err := check(ctx, &memorySource{data: s.out}, []listing.Range{{Length: int64(len(s.out))}})
	if err == nil && len(wrong) > 0 {
		err = &endpoint.Changed{Err: fault.Local.Wrap(errChanged), Ranges: wrong}
	}
	return "memory", err
}

var errChanged = errors.New("the saved bytes have changed")
