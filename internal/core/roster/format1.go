package roster

import (
	"slices"

	"baton/internal/core/codec"
)

// The first byte of an entry, which is a CBOR array, gives its number of fields.
const (
	format1Head = 0x80 + 10
	entryHead   = 0x80 + 13
)

// UnmarshalCBOR also reads the entries that format 1 saved, which end at Draining.
func (r *Relay) UnmarshalCBOR(data []byte) error {
	type fields Relay
	old := data[0] == format1Head
	if old {
		data = slices.Concat([]byte{entryHead}, data[1:], codec.Encode(RankKey{}), codec.Encode(false), codec.Encode(HourSet(0)))
	}
	entry, err := codec.Decode[fields](data)
	if *r = Relay(entry); old {
		r.RankKey = NameRankKey(r.Volunteer)
	}
	return err
}
