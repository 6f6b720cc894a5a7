package mhl

import "baton/internal/core/listing"

// Has reports whether the hasher has taken all that its list needs of r.
func (h *Hasher) Has(r listing.Range) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for span := range h.layout.Spans(r) {
		if h.list.has(span.Entry) && h.taken[span.Entry] < span.FileOff+span.To-span.From {
			return false
		}
	}
	return true
}

// Hashes is for a hasher that has all of the contents.
func (h *Hasher) Hashes() Hashes { return h.hashes }
