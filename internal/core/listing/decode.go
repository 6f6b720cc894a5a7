package listing

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"baton/internal/core/fault"
)

// minEntryBytes keeps a short input from claiming a long list.
const minEntryBytes = 5

var errMalformed = errors.New("it is cut short or malformed")

// Decode parses and validates a listing that anyone may have written. It
// accepts only what [Listing.Encode] returns, and does not keep data. Its
// errors are of class [fault.Integrity].
func Decode(data []byte) (*Listing, error) {
	l, err := parse(data)
	if err == nil {
		err = l.Validate()
	}
	if err != nil {
		return nil, fault.Integrity.Errorf("the package's listing is not valid: %w", err)
	}
	return l, nil
}

func parse(data []byte) (*Listing, error) {
	rest, ok := bytes.CutPrefix(data, []byte(magic))
	if !ok || len(rest) == 0 || len(data) > MaxEncodedBytes {
		return nil, errMalformed
	}
	if rest[0] != version {
		err := fmt.Errorf("it has format %d, and this baton reads format %d", rest[0], version)
		return nil, fault.WithHint(err, "install the version of baton that the sender uses")
	}
	r := reader{rest: rest[1:]}
	l := &Listing{Name: string(r.text()), Title: string(r.text()), Note: string(r.text())}
	l.Entries = make([]Entry, r.number(min(MaxEntries, len(r.rest)/minEntryBytes)))
	textBytes := 0
	for i := range l.Entries {
		e := r.entry()
		if r.failed {
			break
		}
		if textBytes += len(e.Name) + len(e.Target); textBytes > MaxTextBytes {
			return nil, errTooMuchText
		}
		l.Entries[i] = e
	}
	if r.failed || len(r.rest) > 0 {
		return nil, errMalformed
	}
	return l, nil
}

// A reader takes fields off the front of an encoding. A bad field reads as
// zero and sets failed.
type reader struct {
	rest           []byte
	last, lastFile Entry
	failed         bool
}

func (r *reader) entry() Entry {
	e := Entry{Kind: Kind(r.number(int(Symlink)))}
	parent := int64(r.last.Parent) + r.signed()
	e.Parent = int32(parent)
	shared := r.number(len(r.last.Name))
	e.Name = r.last.Name[:shared] + string(r.text())
	r.require(int64(e.Parent) == parent && shared == sharedPrefix(r.last.Name, e.Name))
	switch e.Kind {
	case File:
		e.Mode = r.lastFile.Mode ^ uint16(r.number(0o777))
		e.Size = r.lastFile.Size + r.signed()
		e.ModTime = r.lastFile.ModTime + r.signed()
		r.lastFile = e
	case Folder:
		e.Mode = uint16(r.number(0o777))
	case Symlink:
		e.Target = string(r.text())
	}
	r.last = e
	return e
}

func (r *reader) require(ok bool) bool {
	r.failed = r.failed || !ok
	return ok
}

// unsigned reads a varint in its shortest form.
func (r *reader) unsigned() uint64 {
	n, width := binary.Uvarint(r.rest)
	if !r.require(width == 1 || width > 1 && r.rest[width-1] != 0) {
		return 0
	}
	r.rest = r.rest[width:]
	return n
}

func (r *reader) signed() int64 {
	zigzag := r.unsigned()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func (r *reader) number(limit int) int {
	n := r.unsigned()
	if !r.require(n <= uint64(limit)) {
		return 0
	}
	return int(n)
}

func (r *reader) text() []byte {
	n := r.number(MaxNoteBytes)
	if !r.require(n <= len(r.rest)) {
		return nil
	}
	text := r.rest[:n]
	r.rest = r.rest[n:]
	return text
}
