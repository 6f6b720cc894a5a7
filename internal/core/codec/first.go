package codec

import "github.com/fxamacker/cbor/v2"

// First returns the item with which data begins, or nil if that is not whole.
func First(data []byte) []byte {
	var item cbor.RawMessage
	if _, err := decoder.UnmarshalFirst(data, &item); err != nil {
		return nil
	}
	return item
}
