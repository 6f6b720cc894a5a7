package mhl

import (
	"bytes"
	"encoding/gob"
	"errors"

	"github.com/cespare/xxhash/v2"

	"baton/internal/core/listing"
)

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

// HasAny reports whether the hasher has taken some of r.
func (h *Hasher) HasAny(r listing.Range) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for span := range h.layout.Spans(r) {
		if h.taken[span.Entry] > span.FileOff {
			return true
		}
	}
	return false
}

// A state is what a hasher has taken.
type state struct {
	Taken  []int64
	Begun  map[int]*xxhash.Digest
	Hashes Hashes
}

// MarshalBinary returns what [Hasher.UnmarshalBinary] needs to go on in a later run.
func (h *Hasher) MarshalBinary() ([]byte, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var data bytes.Buffer
	err := gob.NewEncoder(&data).Encode(state{h.taken, h.begun, h.hashes})
	return data.Bytes(), err
}

// UnmarshalBinary takes over the work of a hasher of the same list.
func (h *Hasher) UnmarshalBinary(data []byte) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := state{Begun: map[int]*xxhash.Digest{}}
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&s); err != nil {
		return err
	} else if len(s.Taken) != len(h.taken) || len(s.Hashes) != len(h.hashes) {
		return errors.New("these are the hashes of another list")
	}
	h.taken, h.begun, h.hashes = s.Taken, s.Begun, s.Hashes
	return nil
}
