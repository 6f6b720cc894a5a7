package liar

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"baton/internal/core/codec"
	"baton/internal/core/signed"
	"baton/internal/lab/lies/front"
)

const (
	// mangledCopies of each request go to the real role, to try its handlers.
	mangledCopies = 4
	mangledTime   = 20 * time.Millisecond
)

// babble changes one value in half of its replies and in some frames, and signs anew where the
// value is in a message of its own. Its real role gets changed requests too.
// All are well-formed, so they reach the code behind the parser.
func babble(l *liar) {
	l.front.MangleFrames(func(message []byte) []byte { return l.mangle(message) })
	l.front.OnCall(func(x front.Call) {
		request := x.Request()
		for range mangledCopies {
			ctx, cancel := context.WithTimeout(x.Context(), mangledTime)
			_, _ = x.Ask(ctx, l.mangle(request))
			cancel()
		}
		answer, err := x.Ask(x.Context(), request)
		if err != nil {
			x.Refuse(err)
			return
		}
		if rand.IntN(2) == 0 {
			answer = l.mangle(answer)
		}
		x.Answer(answer)
	})
}

// mangle returns a CBOR item with one value in it changed.
func (l *liar) mangle(item cbor.RawMessage) cbor.RawMessage {
	if rand.IntN(8) == 0 {
		return odd(item)
	}
	if m, err := codec.Decode[signed.Message](item); err == nil && m.Author.ID() == l.Key.ID() {
		return codec.Encode(sign(l, rawBody{m.Kind, l.mangle(m.Body)}))
	}
	if list, err := codec.Decode[[]cbor.RawMessage](item); err == nil && len(list) > 0 {
		at := rand.IntN(len(list))
		list[at] = l.mangle(list[at])
		return codec.Encode(list)
	}
	if fields, err := codec.Decode[map[string]cbor.RawMessage](item); err == nil && len(fields) > 0 {
		name := slices.Collect(maps.Keys(fields))[rand.IntN(len(fields))]
		fields[name] = l.mangle(fields[name])
		return codec.Encode(fields)
	}
	return odd(item)
}

// odd returns a value that code is apt to forget, mostly of item's own type.
func odd(item cbor.RawMessage) cbor.RawMessage {
	if rand.IntN(8) == 0 {
		return codec.Encode[*int](nil)
	}
	if n, err := codec.Decode[int64](item); err == nil {
		return codec.Encode(anyOf(-1, 0, n-1, n+1, 256, 1<<17, math.MaxInt32, math.MaxInt64, math.MinInt64))
	}
	if list, err := codec.Decode[[]cbor.RawMessage](item); err == nil {
		return codec.Encode(anyOf(list[:0], list[:len(list)/2], slices.Repeat(list, 2), append(list, nil)))
	}
	if data, err := codec.Decode[[]byte](item); err == nil {
		return codec.Encode(anyOf(data[:0], data[:len(data)/2], flipped(data), append(data, 0xff, 0xff, 1)))
	}
	if flag, err := codec.Decode[bool](item); err == nil {
		return codec.Encode(!flag)
	}
	return codec.Encode(anyOf("", "\x1b[2J"))
}

func anyOf[T any](choices ...T) T { return choices[rand.IntN(len(choices))] }

// A rawBody is a body of any kind, already encoded.
type rawBody struct {
	kind    signed.Kind
	encoded []byte
}

func (b rawBody) Kind() signed.Kind            { return b.kind }
func (b rawBody) MarshalCBOR() ([]byte, error) { return b.encoded, nil }
