package codec

import (
	"errors"
	"reflect"
)

// A List is a slice for large messages from peers. Decoding it takes at most a few times its encoded size. A plain
// slice of structs can take a whole struct for each byte, since CBOR's null is one byte long.
type List[T any] []T

// UnmarshalCBOR implements cbor.Unmarshaler.
func (l *List[T]) UnmarshalCBOR(data []byte) error {
	const growth, allowance = 8, 4096 // the allowance holds a batch of 128 answers that have nothing to say
	if elements(data)*uint64(reflect.TypeFor[T]().Size()) > growth*uint64(len(data))+allowance {
		return errors.New("a list has more elements than its bytes can hold")
	}
	return decoder.Unmarshal(data, (*[]T)(l))
}

// elements returns the length in the head of data, which is well-formed, or 0
// if it is no array.
func elements(data []byte) (n uint64) {
	const array, oneByte = 4, 24
	kind, short := data[0]>>5, data[0]&31
	if kind != array {
		return 0
	}
	if short < oneByte {
		return uint64(short)
	}
	for _, b := range data[1:][:1<<(short-oneByte)] {
		n = n<<8 | uint64(b)
	}
	return n
}
