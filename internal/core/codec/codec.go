// Package codec is the one encoding of everything signed, sent or stored:
// deterministic CBOR, decoded under fixed limits.
package codec

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// maxElements bounds every decoded list. The longest is a package's listing,
// at a million files and their folders.
const maxElements = 1 << 21

var (
	encoder = must(cbor.CoreDetEncOptions().EncMode())
	decoder = must(cbor.DecOptions{
		DupMapKey:        cbor.DupMapKeyEnforcedAPF,
		IndefLength:      cbor.IndefLengthForbidden,
		TagsMd:           cbor.TagsForbidden,
		MaxNestedLevels:  16,
		MaxArrayElements: maxElements,
		MaxMapPairs:      1 << 16,
	}.DecMode())
)

// Encode returns v's only encoding. It panics if T can't be encoded, which is
// a mistake in the program.
func Encode[T any](v T) []byte { return must(encoder.Marshal(v)) }

// Decode parses data, all of it, as a T.
func Decode[T any](data []byte) (T, error) {
	var v T
	err := DecodeInto(data, &v)
	return v, err
}

// DecodeInto is like [Decode], for a type that is known only at run time.
func DecodeInto(data []byte, pointer any) error {
	if err := decoder.Unmarshal(data, pointer); err != nil {
		return fmt.Errorf("malformed message: %w", err)
	}
	return nil
}

// First returns the encoded value with which data begins, or nil if it begins with none.
func First(data []byte) []byte {
	var first cbor.RawMessage
	if _, err := decoder.UnmarshalFirst(data, &first); err != nil {
		return nil
	}
	return first
}

// Raw is one encoded item of any type.
type Raw = cbor.RawMessage

// Cut returns the first item in data, and the bytes after it.
func Cut(data []byte) (first, rest []byte, err error) {
	if rest, err = decoder.UnmarshalFirst(data, new(skipped)); err != nil {
		return nil, nil, fmt.Errorf("malformed message: %w", err)
	}
	return data[:len(data)-len(rest)], rest, nil
}

// skipped decodes any item, and keeps nothing of it.
type skipped struct{}

func (*skipped) UnmarshalCBOR([]byte) error { return nil }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
