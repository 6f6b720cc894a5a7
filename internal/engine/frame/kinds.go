package frame

import (
	"reflect"

	"baton/internal/core/codec"
	"baton/internal/core/wire"
)

// The most bytes in a frame's body.
const (
	tiny   = 256
	small  = 32 << 10 // a refusal may carry a release
	medium = 256 << 10
	large  = 2 << 20
)

// kinds lists the frames by the number that they have on the wire.
var kinds = [...]kind{
	0: compact(tiny, func(c *coder, f Hello) Hello { c.int(&f.Oldest, 1<<16); c.int(&f.Newest, 1<<16); c.skip(); return f }),
	1: compact(tiny, func(c *coder, f Ping) Ping { number(c, &f.Number, 1<<32-1); return f }),
	2: compact(tiny, func(c *coder, f Pong) Pong { number(c, &f.Number, 1<<32-1); return f }),
	3: compact(tiny, func(c *coder, f Want) Want {
		c.span(&f.Range)
		number(c, &f.Priority, uint64(wire.Endangered))
		return f
	}),
	4: compact(tiny, func(c *coder, f Data) Data { c.span(&f.Range); return f }),
	5: compact(tiny, func(c *coder, f Cancel) Cancel { c.piece(&f.Piece); return f }),
	6: compact(small, func(c *coder, f Lack) Lack { c.span(&f.Range); c.refusal(&f.Refusal); return f }),
	7: compact(tiny, func(c *coder, f Put) Put { c.piece(&f.Piece); c.bytes(f.Signature[:]); return f }),
	8: compact(tiny, func(c *coder, f Vouch) Vouch { c.piece(&f.Piece); c.bytes(f.Signature[:]); return f }),
	9: compact(tiny, func(c *coder, f Ack) Ack { number(c, &f.Bytes, 1<<62); return f }),
	10: compact(small, func(c *coder, f Have) Have {
		c.lot(&f.Lot)
		c.bytes(f.Rows[:])
		c.bytes(f.Coming[:])
		c.flag(&f.Signed)
		c.flag(&f.Rooted)
		c.flag(&f.Alone)
		c.refusal(&f.Refusal)
		return f
	}),
	11: compact(tiny, func(c *coder, f Credit) Credit { c.bytes(f.Delivery[:]); c.int(&f.Bytes, 1<<31-1); return f }),
	12: mapped[Ticket](tiny),
	13: mapped[WantHashes](tiny),
	14: mapped[Hashes](medium),
	15: mapped[Reserve](large),
	16: mapped[Roots](medium),
	17: mapped[Forget](medium),
	18: mapped[Roll](medium),
	19: mapped[Receipt](large),
	20: mapped[Follow](medium),
	21: mapped[Goodbye](small),
	22: mapped[Build](medium),
	23: mapped[Decline](small),
	24: mapped[Scrap](tiny),
	25: compact(tiny, func(c *coder, f Await) Await { c.piece(&f.Piece); c.bytes(f.Builder[:]); return f }),
}

// A kind is how one type of frame is written and read.
type kind struct {
	typ    reflect.Type
	limit  int
	encode func(to []byte, f Frame) []byte
	decode func(body []byte) (Frame, error)
}

// compact describes a frequent frame, which is encoded as its fields one after another, in the order in which
// fields visits them.
func compact[F Frame](limit int, fields func(*coder, F) F) kind {
	return kind{
		typ: reflect.TypeFor[F](), limit: limit,
		encode: func(to []byte, f Frame) []byte {
			c := coder{data: to}
			fields(&c, f.(F))
			return c.data
		},
		decode: func(body []byte) (Frame, error) {
			var zero F
			c := coder{data: body, reading: true}
			f := fields(&c, zero)
			return f, c.end()
		},
	}
}

// mapped describes any other frame, which is encoded as a CBOR map, so that a later version can add fields.
func mapped[F Frame](limit int) kind {
	return kind{
		typ: reflect.TypeFor[F](), limit: limit,
		encode: func(to []byte, f Frame) []byte { return append(to, codec.Encode(f.(F))...) },
		decode: func(body []byte) (Frame, error) {
			f, err := codec.Decode[F](body)
			if err == nil {
				err = vet(reflect.ValueOf(&f).Elem())
			}
			return f, err
		},
	}
}

var numbers = func() map[reflect.Type]byte {
	numbers := map[reflect.Type]byte{}
	for number, k := range kinds {
		numbers[k.typ] = byte(number)
	}
	return numbers
}()

// Samples returns the zero value of each type of frame.
func Samples() (samples []Frame) {
	for _, k := range kinds {
		samples = append(samples, reflect.Zero(k.typ).Interface().(Frame))
	}
	return samples
}
