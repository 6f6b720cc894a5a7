package frame_test

import (
	"bytes"
	"errors"
	"go/ast"
	"go/parser"
	"go/token"
	"reflect"
	"slices"
	"strings"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
)

// fill gives every field a value that is not zero.
func fill(v reflect.Value) {
	switch {
	case !v.CanSet():
	case v.Type() == reflect.TypeFor[delivery.LotSet]():
		v.Set(reflect.ValueOf(delivery.Lots(1, 300)))
	case v.CanInt():
		v.SetInt(2)
	case v.CanUint():
		v.SetUint(2)
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString("text")
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0))
	case v.Kind() == reflect.Array:
		fill(v.Index(v.Len() - 1))
	case v.Kind() == reflect.Struct:
		for _, field := range v.Fields() {
			fill(field)
		}
	}
}

// filled returns one of each frame but Hello.
func filled() (frames []frame.Frame) {
	for _, sample := range frame.Samples()[1:] {
		v := reflect.New(reflect.TypeOf(sample)).Elem()
		fill(v)
		frames = append(frames, v.Interface().(frame.Frame))
	}
	return frames
}

func encode(frames ...frame.Frame) []byte {
	stream := frame.Append(nil, frame.Ours())
	for _, f := range frames {
		if stream = frame.Append(stream, f); reflect.TypeOf(f) == reflect.TypeFor[frame.Data]() {
			stream = append(stream, make([]byte, min(f.(frame.Data).Range.Length, 1<<23))...)
		}
	}
	return stream
}

// decode reads a stream in steps, from memory that it then spoils, and joins the parts of each Data.
func decode(stream []byte, step int) (frames []frame.Frame, _ error) {
	var d frame.Decoder
	for chunk := range slices.Chunk(bytes.Clone(stream), step) {
		for in := chunk; len(in) > 0; {
			f, _, err := d.Next(&in)
			if err != nil {
				return frames, err
			}
			frames = join(frames, f)
		}
		clear(chunk)
	}
	return frames, nil
}

func join(frames []frame.Frame, f frame.Frame) []frame.Frame {
	if _, hello := f.(frame.Hello); f == nil || hello {
		return frames
	}
	if part, ok := f.(frame.Data); ok && len(frames) > 0 {
		if last, ok := frames[len(frames)-1].(frame.Data); ok && last.Range.Piece == part.Range.Piece && last.Range.End() == part.Range.Offset {
			last.Range.Length += part.Range.Length
			return append(frames[:len(frames)-1], last)
		}
	}
	return append(frames, f)
}

func TestEveryFieldOfEveryFrameSurvivesAnyCut(t *testing.T) {
	want := filled()
	for _, step := range []int{1, 3, 50, 1 << 20} {
		got, err := decode(encode(want...), step)
		if err != nil || len(got) != len(want) {
			t.Fatalf("in steps of %d: %d of %d frames, and %v", step, len(got), len(want), err)
		}
		for i := range want {
			if !reflect.DeepEqual(got[i], want[i]) {
				t.Errorf("in steps of %d, %#v became %#v: see kinds.go", step, want[i], got[i])
			}
		}
	}
}

func TestEveryFrameHasAKind(t *testing.T) {
	file, err := parser.ParseFile(token.NewFileSet(), "frame.go", nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, decl := range file.Decls {
		if method, ok := decl.(*ast.FuncDecl); ok && method.Name.Name == "isFrame" {
			name := method.Recv.List[0].Type.(*ast.Ident).Name
			if !slices.ContainsFunc(frame.Samples(), func(f frame.Frame) bool { return reflect.TypeOf(f).Name() == name }) {
				t.Errorf("%s is not listed in kinds.go", name)
			}
		}
	}
}

func TestBadFramesAreRefused(t *testing.T) {
	ping := frame.Append(nil, frame.Ping{})
	for name, stream := range map[string][]byte{
		"no hello":            ping,
		"two hellos":          encode(frame.Ours()),
		"unknown kind":        append(encode(), 200, 0, 0, 0),
		"too long, unsent":    append(encode(), ping[0], 0, 1, 1),
		"cut short":           append(encode(), ping[0], 0, 0, 0),
		"bytes left over":     append(encode(), ping[0], 0, 0, 2, 0, 0),
		"empty data":          encode(frame.Data{}),
		"row past the last":   encode(frame.Cancel{Piece: frame.Piece{Row: delivery.MaxRows}}),
		"negative lot":        encode(frame.Have{Lot: frame.Lot{Index: -1}}),
		"negative mapped lot": encode(frame.WantHashes{Lot: frame.Lot{Index: -1}}),
		"range past a piece":  encode(frame.Want{Range: frame.Range{Offset: 3 << 20, Length: 3 << 20}}),
		"unknown priority":    encode(frame.Want{Priority: 99}),
	} {
		if _, err := decode(stream, 1<<20); !errors.Is(err, frame.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestARefusalArrivesPrintable(t *testing.T) {
	refusal := wire.Busy.Refuse("\x1b[2J")
	got, err := decode(encode(frame.Lack{Refusal: refusal}, frame.Hashes{Refusal: refusal}), 1<<20)
	if err != nil || strings.Contains(got[0].(frame.Lack).Refusal.Reason+got[1].(frame.Hashes).Refusal.Reason, "\x1b") {
		t.Errorf("got %v and %v", got, err)
	}
}

func TestAPeerWithNoVersionInCommonIsToldWhoMustUpgrade(t *testing.T) {
	for theirs, want := range map[frame.Hello]string{{Oldest: 3, Newest: 4}: "upgrade yours", {Oldest: 1, Newest: 1}: "its operator must upgrade"} {
		if _, err := decode(frame.Append(nil, theirs), 1); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: %v", theirs, err)
		}
	}
	if _, err := decode([]byte{0, 0, 0, 3, 1, 9, 7}, 1); err != nil {
		t.Errorf("versions 1 to 9, with a further field: %v", err)
	}
}

// Whatever decodes does so however it is cut, and encodes to something that decodes the same.
func FuzzDecoder(f *testing.F) {
	for _, sample := range filled() {
		f.Add(encode(sample), uint8(7))
	}
	f.Fuzz(func(t *testing.T, stream []byte, step uint8) {
		whole, err := decode(stream, len(stream)+1)
		cut, cutErr := decode(stream, int(step)+1)
		if (err == nil) != (cutErr == nil) || !reflect.DeepEqual(whole, cut) {
			t.Fatalf("whole: %v, %v; cut: %v, %v", whole, err, cut, cutErr)
		}
		if again, err := decode(encode(whole...), 1<<20); err != nil || len(again) != len(whole) {
			t.Fatalf("%v became %v: %v", whole, again, err)
		}
	})
}
