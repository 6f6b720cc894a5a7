package mhl

import (
	"context"
	"sync"

	"github.com/cespare/xxhash/v2"

	"baton/internal/core/listing"
	"baton/internal/system/progress"
)

const readBytes = 1 << 20

// A reader fills part with the package's contents, end to end, from off on.
type reader = func(part []byte, off int64) error

// Hashes holds one hash for each entry of the listing.
type Hashes []uint64

// A Hasher makes a list's hashes from bytes that pass anyway, so that the list costs no read of its own.
// The files may come in any order, but a file's hash takes its bytes only in order. It is safe for concurrent use.
type Hasher struct {
	list   List
	layout listing.Layout

	mu     sync.Mutex
	taken  []int64 // bytes, by entry
	begun  map[int]*xxhash.Digest
	hashes Hashes
}

// NewHasher returns a hasher that has hashed nothing yet.
func (l List) NewHasher() *Hasher {
	entries := len(l.Listing.Entries)
	h := &Hasher{list: l, layout: l.Listing.Layout(), taken: make([]int64, entries), begun: map[int]*xxhash.Digest{}, hashes: make(Hashes, entries)}
	for i := range h.hashes {
		h.hashes[i] = xxhash.Sum64(nil)
	}
	return h
}

// continues reports whether span has the next byte of its file.
func (h *Hasher) continues(span listing.Span) bool {
	skip := h.taken[span.Entry] - span.FileOff
	return h.list.has(span.Entry) && 0 <= skip && skip < span.To-span.From
}

// Add takes the bytes of p, which stands at off in the contents, that continue a file. It passes over the rest.
func (h *Hasher) Add(p []byte, off int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for span := range h.layout.Spans(listing.Range{Off: off, Length: int64(len(p))}) {
		if !h.continues(span) {
			continue
		}
		i := span.Entry
		if h.taken[i] == 0 {
			h.begun[i] = xxhash.New()
		}
		n, _ := h.begun[i].Write(p[span.From+h.taken[i]-span.FileOff : span.To]) // it never fails
		if h.taken[i] += int64(n); h.taken[i] == h.list.Listing.Entries[i].Size {
			h.hashes[i] = h.begun[i].Sum64()
			delete(h.begun, i)
		}
	}
}

// Wants reports whether [Hasher.Add] would take any of r.
func (h *Hasher) Wants(r listing.Range) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for span := range h.layout.Spans(r) {
		if h.continues(span) {
			return true
		}
	}
	return false
}

// Forget is for bytes that have turned out wrong. The files that have taken any of them begin again.
func (h *Hasher) Forget(r listing.Range) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for span := range h.layout.Spans(r) {
		if h.taken[span.Entry] > span.FileOff {
			h.taken[span.Entry] = 0
		}
	}
}

// Finish reads what the files still lack, one file at a time, which a spinning disk needs. Only read may call h meanwhile.
func (h *Hasher) Finish(ctx context.Context, read reader, tracker *progress.Tracker) (Hashes, error) {
	var done int64
	for _, taken := range h.taken {
		done += taken
	}
	if total := h.list.Only.Bytes(h.list.Listing); done < total {
		tracker.PhaseFrom("making the hash list", done, total)
	}
	buffer := make([]byte, readBytes)
	for i, entry := range h.list.Listing.Entries {
		for h.list.has(i) && h.taken[i] < entry.Size {
			left := entry.Size - h.taken[i]
			part, off := buffer[:min(readBytes, left)], h.layout[i]-left
			if ctx.Err() != nil {
				return nil, context.Cause(ctx)
			} else if err := read(part, off); err != nil {
				return nil, err
			}
			h.Add(part, off)
			tracker.Advance(int64(len(part)))
		}
	}
	return h.hashes, nil
}

// Hash reads the whole package.
func (l List) Hash(ctx context.Context, read reader, tracker *progress.Tracker) (Hashes, error) {
	return l.NewHasher().Finish(ctx, read, tracker)
}
