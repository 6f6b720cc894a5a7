package memo

import (
	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/listing"
)

type fileHash struct {
	_     struct{} `cbor:",toarray"`
	Entry int
	Hash  digest.Hash
}

// FileHashes returns what [Memo.KeepFileHashes] stored. It is never nil.
func (m *Memo) FileHashes() map[int]digest.Hash {
	kept, _ := codec.Decode[[]fileHash](m.read("cut", listing.MaxEntries*2*digest.Size)) // a missing file gives none
	hashes := map[int]digest.Hash{}
	for _, file := range kept {
		hashes[file.Entry] = file.Hash
	}
	return hashes
}

// KeepFileHashes stores, by entry, the hashes of the files that a later version has cut.
func (m *Memo) KeepFileHashes(hashes map[int]digest.Hash) error {
	var kept []fileHash
	for entry, hash := range hashes {
		kept = append(kept, fileHash{Entry: entry, Hash: hash})
	}
	return m.keep("cut", codec.Encode(kept))
}
