package transport

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

// A note comes ahead of TLS on a connection that involves an outbound-only relay.
// It is shaped like a TLS record, of a type that TLS does not have, and holds no
// address. Nothing in it is trusted: the handshake behind it is end to end.
type note struct {
	Target, Caller [32]byte
	Token          token
}

type token = [16]byte

// A noteKind is a note's first byte.
type noteKind byte

const (
	spliceNote noteKind = 0xb0 + iota // to a middle relay: join me to Target
	ringNote                          // to a middle relay: have Target call Caller back with Token
	answerNote                        // to whoever waits for Token: this is the connection
)

func (k noteKind) valid() bool { return k >= spliceNote && k <= answerNote }

// noteHeader follows the kind: a version, and the length.
var noteHeader = []byte{0, 1, 0, byte(binary.Size(note{}))}

func (n note) write(w io.Writer, kind noteKind) error {
	_, err := w.Write(slices.Concat([]byte{byte(kind)}, noteHeader, n.Target[:], n.Caller[:], n.Token[:]))
	return err
}

// readNote reads what follows the kind.
func readNote(r io.Reader) (n note, err error) {
	header := make([]byte, len(noteHeader))
	if _, err := io.ReadFull(r, header); err != nil {
		return n, err
	}
	if !slices.Equal(header, noteHeader) {
		return n, errors.New("no note of this version")
	}
	return n, binary.Read(r, binary.BigEndian, &n)
}
