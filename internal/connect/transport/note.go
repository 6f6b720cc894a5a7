package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

// A note comes ahead of TLS on a connection that involves an outbound-only relay.
// It is shaped like a TLS record, of a type that TLS does not have. No caller's note holds
// an address. Nothing in it is trusted: the handshake behind it is end to end.
type note struct {
	Target, Caller [32]byte
	Token          token
}

type token = [16]byte

// A noteKind is a note's first byte.
type noteKind byte

const (
	spliceNote   noteKind = 0xb0 + iota // to a middle relay: join me to Target
	callbackNote                        // to a middle relay: have Target call Caller back with Token
	answerNote                          // to whoever waits for Token: this is the connection
)

// The notes of a punch. Released relays take them for a broken handshake, and hang up.
const (
	mirrorNote   noteKind = 0xb8 + iota // to a middle relay: tell me where you see me
	punchNote                           // to a middle relay: introduce me to Target, whose permit is Caller
	distanceNote                        // to a middle relay, from both ends of a punch; it holds a [distance]
	sightingNote                        // from a middle relay; it holds a [sighting]
)

func (k noteKind) valid() bool { return k&0xf0 == 0xb0 }

// noteHeader follows the kind: a version, and the length.
func noteHeader[Body any](body Body) []byte { return []byte{0, 1, 0, byte(binary.Size(body))} }

func (n note) write(w io.Writer, kind noteKind) error { return writeNote(w, kind, n) }

// writeNote sends a body of a fixed size.
func writeNote[Body any](w io.Writer, kind noteKind, body Body) error {
	record, err := binary.Append(append([]byte{byte(kind)}, noteHeader(body)...), binary.BigEndian, body)
	if err == nil {
		_, err = w.Write(record)
	}
	return err
}

// readNote reads what follows the kind.
func readNote[Body any](r io.Reader) (body Body, err error) {
	if err := expectBytes(r, noteHeader(body)...); err != nil {
		return body, err
	}
	return body, binary.Read(r, binary.BigEndian, &body)
}

// expectNote reads a whole note, which must be of the given kind, and the last thing that r brings.
func expectNote[Body any](r io.Reader, kind noteKind) (none Body, _ error) {
	r = bufio.NewReader(r) // a read that fills its buffer would wait its turn at a [Line]'s limit, and make this end late
	if err := expectBytes(r, byte(kind)); err != nil {
		return none, err
	}
	return readNote[Body](r)
}

func expectBytes(r io.Reader, want ...byte) error {
	got := make([]byte, len(want))
	_, err := io.ReadFull(r, got)
	if err == nil && !slices.Equal(got, want) {
		return errors.New("no note of this version")
	}
	return err
}
