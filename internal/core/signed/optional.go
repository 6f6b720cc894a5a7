package signed

import (
	"bytes"
	"slices"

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

// Fields are optional fields, by their numbers.
type Fields map[uint]codec.Raw

// An Extended body has optional fields that this program writes. [Decode] gives them back if it is a [taker].
type Extended interface {
	Extensible
	Optional() Fields
}

// A taker sets those of its optional fields that are valid, and skips the others.
type taker interface{ TakeOptional(Fields) }

func optionalOf(body Body) []byte {
	if extended, ok := body.(Extended); ok && len(extended.Optional()) > 0 {
		return codec.Encode(extended.Optional())
	}
	return nil
}

// cutOptional cuts off a map of optional fields. It leaves anything else that follows a body, for its decoding to refuse.
func cutOptional(encoded []byte) (body []byte, _ Fields) {
	body, rest, err := codec.Cut(encoded)
	if err != nil || len(rest) == 0 {
		return encoded, nil
	}
	fields, err := codec.Decode[Fields](rest)
	if err != nil || len(fields) == 0 || !bytes.Equal(codec.Encode(fields), rest) {
		return encoded, nil
	}
	return body, fields
}

// OptionalIn returns a message's optional fields.
func OptionalIn(m Message) Fields {
	_, fields := cutOptional(m.Body)
	return fields
}

// CheckKnown refuses a message with any optional field but the known ones.
func CheckKnown(m Message, known ...uint) error {
	for field := range OptionalIn(m) {
		if !slices.Contains(known, field) {
			return fault.Integrity.Errorf("the %.32q message was made by a newer baton: this node or folder needs the upgrade first", m.Kind)
		}
	}
	return nil
}

// CheckTaken is [CheckKnown] for the fields that [Decode] has put into body, as they are encoded in m.
func CheckTaken(m Message, body Body) error {
	if _, optional, _ := codec.Cut(m.Body); bytes.Equal(optional, optionalOf(body)) {
		return nil
	}
	return CheckKnown(m)
}
