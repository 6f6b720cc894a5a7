package signed

import (
	"bytes"

	"baton/internal/core/codec"
	"baton/internal/core/fault"
)

// An Extensible body may be followed by a map of optional fields, which the hash and the signature cover.
// A program skips those that it does not know. So a field that limits access or delays deletion
// is never optional: it goes into the body, where a program that does not know it refuses the message.
//
// Only a body that record nodes must agree to is extensible, and they call [CheckKnown] first. So nobody
// can use optional fields to swell a record, or to sign one statement under many hashes.
type Extensible interface {
	Body
	Extensible()
}

// withoutOptional cuts off a map of optional fields. It leaves anything else that follows a body, for its decoding to refuse.
func withoutOptional(encoded []byte) []byte {
	body, rest, err := codec.Cut(encoded)
	if err != nil || len(rest) == 0 {
		return encoded
	}
	fields, err := codec.Decode[map[uint]codec.Raw](rest)
	if err != nil || len(fields) == 0 || !bytes.Equal(codec.Encode(fields), rest) {
		return encoded
	}
	return body
}

// CheckKnown refuses a message with an optional field that this program does not know. So far none is defined.
func CheckKnown(m Message) error {
	if len(withoutOptional(m.Body)) < len(m.Body) {
		return fault.Integrity.Errorf("the %.32q message was made by a newer baton: this node or folder needs the upgrade first", m.Kind)
	}
	return nil
}
