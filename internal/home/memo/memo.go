// Package memo is what a home keeps for good of a delivery that it sent or received,
// so that files can be checked against it when no relay has it any more. The number in
// each file's name is its format.
package memo

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/listing"
	"baton/internal/core/opening"
	"baton/internal/core/record"
	"baton/internal/home"
	"baton/internal/system/disk"
)

// Kind names the home's folder for memos. Despite its value, it also holds the memos of sent deliveries.
const Kind = "received"

const formatSuffix = ".1"

// A Memo is what the home keeps of one delivery.
type Memo struct {
	Dir string
	id  delivery.ID
}

// Open returns the memo of a delivery, which may hold nothing yet.
func Open(h *home.Home, id delivery.ID) (*Memo, error) {
	dir, err := h.WorkDir(Kind, id.String())
	return &Memo{dir, id}, err
}

// Listing returns the encoded listing, or nil if it is missing or damaged.
func (m *Memo) Listing() []byte { return m.read("listing", listing.MaxEncodedBytes) }

// ReadListing is like [Memo.Listing], but fails if the file is there and can't be read.
func (m *Memo) ReadListing() ([]byte, error) { return m.load("listing", listing.MaxEncodedBytes) }

// KeepListing stores the encoded listing.
func (m *Memo) KeepListing(encoded []byte) error { return m.keep("listing", encoded) }

// Lock returns what [Memo.KeepLock] stored, or else the sample that an earlier version kept.
func (m *Memo) Lock() (opening.Lock, bool) {
	if lock, ok := opening.DecodeLock(m.read("lock", record.MaxAttachmentBytes)); ok {
		return lock, true
	} else if _, err := os.Lstat(m.file("lock")); !errors.Is(err, fs.ErrNotExist) {
		return lock, false
	}
	return opening.DecodeLock(m.read("sample", digest.Size))
}

// KeepLock stores what locks a proof with files.
func (m *Memo) KeepLock(lock opening.Lock) error { return m.keep("lock", lock.Encode()) }

// Link returns the key of a link that the home owns, or nil.
func (m *Memo) Link(id identity.ID) *identity.Key {
	var seed identity.Seed
	if copy(seed[:], m.read("link-"+id.String(), digest.Size)) < len(seed) {
		return nil
	}
	return identity.FromSeed(seed)
}

// KeepLink stores a link's key.
func (m *Memo) KeepLink(key *identity.Key) error {
	seed := key.Seed()
	return m.keep("link-"+key.ID().String(), seed[:])
}

func (m *Memo) read(name string, most int64) []byte {
	data, _ := m.load(name, most)
	return data
}

func (m *Memo) load(name string, most int64) ([]byte, error) {
	stored, err := disk.ReadAtMost(m.file(name), digest.Size+most)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fault.Local.Wrap(err)
	} else if len(stored) < digest.Size || digest.Hash(stored) != m.sum(name, stored[digest.Size:]) {
		return nil, nil
	}
	return stored[digest.Size:], nil
}

func (m *Memo) keep(name string, data []byte) error {
	sum := m.sum(name, data)
	return fault.Local.Wrap(disk.WriteFile(m.file(name), slices.Concat(sum[:], data), 0o600))
}

func (m *Memo) file(name string) string { return filepath.Join(m.Dir, name+formatSuffix) }

func (m *Memo) sum(name string, data []byte) digest.Hash {
	return digest.Sum("kept "+name, m.id[:], data)
}
