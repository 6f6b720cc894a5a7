package frame

import (
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"

	"baton/internal/core/wire"
)

// A frame starts with its kind in one byte, and the length of its body in three.
// The bytes of a [Data] follow its body.
const headBytes = 4

// ErrMalformed means that a peer sent bytes that are no frame.
var ErrMalformed = errors.New("malformed frame")

// Append adds f's encoding to a stream. The caller adds the bytes of a [Data].
func Append(to []byte, f Frame) []byte {
	number, listed := numbers[reflect.TypeOf(f)]
	if !listed {
		panic(fmt.Sprintf("%T is not among the kinds of frame", f))
	}
	start := len(to)
	to = kinds[number].encode(append(to, make([]byte, headBytes)...), f)
	binary.BigEndian.PutUint32(to[start:], uint32(len(to)-start-headBytes))
	to[start] = number
	return to
}

// Size returns the length of f's encoding, without the bytes of a [Data].
func Size(f Frame) int { return len(Append(make([]byte, 0, 128), f)) }

// A Decoder cuts one direction of a connection into frames. It takes memory only
// as a frame's bytes arrive, and none for those of a [Data].
//
// In what it returns, each [Lot], [Piece] and [Range] is within the limits of
// the formats, a Data is not empty, and a refusal is printable.
type Decoder struct {
	partial []byte
	data    Range // what is still to come of a Data
	greeted bool
	took    int
}

// Held returns the memory that d keeps for a frame that is not yet whole.
func (d *Decoder) Held() int { return cap(d.partial) }

// Took returns the length of the last frame, or 0 if that was a Data.
func (d *Decoder) Took() int { return d.took }

// Due returns how many bytes of a Data are still to come.
func (d *Decoder) Due() int { return d.data.Length }

// InData reports whether more parts of a Data are to come.
func (d *Decoder) InData() bool { return d.data.Length > 0 }

// Next takes bytes from the front of *in until it has a frame, or returns nil
// once it has taken them all. A Data comes in parts, each with its bytes, which
// lie in *in. After an error, [ErrMalformed] or a [*VersionError], d is of no use.
func (d *Decoder) Next(in *[]byte) (f Frame, data []byte, err error) {
	if d.data.Length == 0 {
		if f, err = d.frame(in); err != nil {
			return nil, nil, err
		}
		head, isData := f.(Data)
		if !isData {
			return f, nil, nil
		}
		if d.data, d.took = head.Range, 0; d.data.Length == 0 {
			return nil, nil, fmt.Errorf("%w: a Data of no bytes", ErrMalformed)
		}
	}
	part := d.data
	if data = take(in, part.Length); len(data) == 0 {
		return nil, nil, nil
	}
	part.Length = len(data)
	d.data.Offset, d.data.Length = part.End(), d.data.Length-part.Length
	return Data{Range: part}, data, nil
}

func (d *Decoder) frame(in *[]byte) (Frame, error) {
	head := d.peek(in, headBytes)
	if head == nil {
		return nil, nil
	}
	number, length := int(head[0]), int(binary.BigEndian.Uint32(head)&(1<<24-1))
	if number >= len(kinds) || (number == 0) == d.greeted {
		return nil, fmt.Errorf("%w: kind %d is unknown or out of place", ErrMalformed, number)
	}
	k := &kinds[number]
	if length > k.limit {
		return nil, fmt.Errorf("%w: a %s of %d bytes, where %d are allowed", ErrMalformed, k.typ.Name(), length, k.limit)
	}
	whole := d.peek(in, headBytes+length)
	if whole == nil {
		return nil, nil
	}
	take(in, len(whole)-len(d.partial))
	d.partial, d.greeted, d.took = nil, true, len(whole)
	f, err := k.decode(whole[headBytes:])
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %s", ErrMalformed, k.typ.Name(), wire.Shown(err.Error()))
	}
	if hello, ok := f.(Hello); ok {
		return f, hello.check()
	}
	return f, nil
}

// peek returns a frame's first n bytes, or nil if they have not all come. They
// are moved from *in to d.partial unless they all lie in *in.
func (d *Decoder) peek(in *[]byte, n int) []byte {
	if len(d.partial) == 0 && len(*in) >= n {
		return (*in)[:n]
	}
	if d.partial = append(d.partial, take(in, max(n-len(d.partial), 0))...); len(d.partial) < n {
		return nil
	}
	return d.partial[:n]
}

func take(in *[]byte, most int) (taken []byte) {
	n := min(most, len(*in))
	taken, *in = (*in)[:n], (*in)[n:]
	return taken
}
