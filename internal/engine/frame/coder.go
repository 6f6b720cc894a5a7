package frame

import (
	"encoding/binary"
	"errors"
	"reflect"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/wire"
)

const maxSealedBytes = geometry.MaxPieceBytes + geometry.Overhead

var (
	errBounds = errors.New("a number is out of bounds")
	errLength = errors.New("its fields don't match its length")
)

// A coder writes or reads the fields of a compact frame, so that one function
// serves for both. Bounds are checked in reading alone.
type coder struct {
	data    []byte // written so far, or left to read
	reading bool
	err     error
}

func (c *coder) fail(err error) {
	if c.data = nil; c.err == nil {
		c.err = err
	}
}

func (c *coder) end() error {
	if len(c.data) > 0 {
		c.fail(errLength)
	}
	return c.err
}

// skip passes over fields that a later version added.
func (c *coder) skip() {
	if c.reading {
		c.data = nil
	}
}

func (c *coder) bytes(field []byte) {
	switch {
	case !c.reading:
		c.data = append(c.data, field...)
	case len(c.data) < len(field):
		c.fail(errLength)
	default:
		c.data = c.data[copy(field, c.data):]
	}
}

func number[N ~int | ~int64 | ~uint32](c *coder, field *N, most uint64) {
	if !c.reading {
		c.data = binary.AppendUvarint(c.data, uint64(*field))
		return
	}
	switch value, n := binary.Uvarint(c.data); {
	case n <= 0:
		c.fail(errLength)
	case value > most:
		c.fail(errBounds)
	default:
		*field, c.data = N(value), c.data[n:]
	}
}

func (c *coder) int(field *int, most int) { number(c, field, uint64(most)) }

func (c *coder) flag(field *bool) {
	value := 0
	if *field {
		value = 1
	}
	c.int(&value, 1)
	*field = value == 1
}

func (c *coder) lot(l *Lot) {
	c.bytes(l.Delivery[:])
	c.int(&l.Index, delivery.MaxLots-1)
}

func (c *coder) piece(p *Piece) {
	c.lot(&p.Lot)
	c.int(&p.Row, delivery.MaxRows-1)
}

func (c *coder) span(r *Range) {
	c.piece(&r.Piece)
	c.int(&r.Offset, maxSealedBytes)
	c.int(&r.Length, maxSealedBytes-r.Offset)
}

// refusal takes the rest of the frame, which is empty for nil.
func (c *coder) refusal(field **wire.Refusal) {
	if !c.reading && *field != nil {
		c.data = append(c.data, codec.Encode(*field)...)
	} else if c.reading && len(c.data) > 0 {
		refusal, err := codec.Decode[wire.Refusal](c.data)
		*field = refusal.Printable()
		c.fail(err)
	}
}

// vet checks the bounds in a frame that was decoded from a map, and makes its refusals printable, as a coder does
// for a compact frame.
func vet(f reflect.Value) error {
	for _, field := range f.Fields() {
		switch field := field.Addr().Interface().(type) {
		case *Lot:
			if field.Index < 0 || field.Index >= delivery.MaxLots {
				return errBounds
			}
		case **wire.Refusal:
			if *field != nil {
				*field = (*field).Printable()
			}
		}
	}
	return nil
}
