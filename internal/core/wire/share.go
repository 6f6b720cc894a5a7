package wire

import (
	"encoding/binary"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/record"
)

const (
	// MaxNamed bounds the entries that a reader says it has.
	MaxNamed = 4096
	// MaxEnclosedBytes bounds the lot roots that come unasked with a list.
	MaxEnclosedBytes = 16 << 10
)

// An EntryName is a short hash of an entry with its votes. It need not prove anything, since the view's signature
// covers the entries. It is long enough that no node can spoil another's view with a collision.
type EntryName [12]byte

// NameOf returns an entry's name.
func NameOf(e record.Entry) EntryName {
	sum := digest.Sum("entry name", codec.Encode(e))
	return EntryName(sum[:])
}

// Share returns the index of the record node that sends the entry in full, when all nodes are asked at once.
func (n EntryName) Share(nodes int) int { return int(binary.BigEndian.Uint32(n[:]) % uint32(nodes)) }

// Abridge replaces the entries that the reader can do without by their names.
func (v *ViewReply) Abridge(without func(EntryName) bool) {
	var given []record.Entry
	for _, e := range v.Entries {
		if name := NameOf(e); without(name) {
			v.Named = append(v.Named, name)
		} else {
			given = append(given, e)
		}
	}
	v.Entries = given
}

// A Hint says, in a fortieth of the bytes of a receipt, where to try for some lots.
type Hint struct {
	_     struct{} `cbor:",toarray"`
	Relay RelayPrefix
	Lots  delivery.LotSet
}

// A RelayPrefix is the start of a relay's id.
type RelayPrefix [8]byte
