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

// An EntryName stands for an entry with its votes. It proves nothing, since the view's
// signature covers the entries. It is long enough that no node can spoil another's view.
type EntryName [12]byte

// NameOf returns an entry's name.
func NameOf(e record.Entry) EntryName {
	sum := digest.Sum("entry name", codec.Encode(e))
	return EntryName(sum[:])
}

// Share returns which of so many record nodes gives the entry in full, when all are asked at once.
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

// RecordWriteRest is [RecordWrite] for a reader who has been shown most of the entries by that node.
var RecordWriteRest = Call[WriteRestRequest, WriteReply]{"/v2/record/write-rest", RecordWrite.MaxRequestBytes, RecordWrite.MaxReplyBytes}

// A WriteRestRequest is refused with [Unknown] if the caller's view lacks an entry that it names.
type WriteRestRequest struct {
	Delivery delivery.ID
	Entries  codec.List[record.Entry]
	Named    codec.List[EntryName]
}

// A Hint says, in a fortieth of the bytes of a receipt, where to try for some lots.
type Hint struct {
	_     struct{} `cbor:",toarray"`
	Relay RelayPrefix
	Lots  delivery.LotSet
}

// A RelayPrefix is the start of a relay's id.
type RelayPrefix [8]byte
