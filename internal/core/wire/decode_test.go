package wire_test

import (
	"bytes"
	"encoding"
	"encoding/binary"
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// A message is a type that is decoded from a peer's bytes.
type message struct {
	kind   reflect.Type
	limit  int64
	sample []byte
	recode func([]byte) ([]byte, error)
}

func of[T any](limit int64) []message {
	var sample T
	fill(reflect.ValueOf(&sample).Elem())
	return []message{{reflect.TypeFor[T](), limit, codec.Encode(sample), func(data []byte) ([]byte, error) {
		decoded, err := codec.Decode[T](data)
		if err != nil {
			return nil, err
		}
		return codec.Encode(decoded), nil
	}}}
}

// fill gives every list an element and every pointer a target.
func fill(v reflect.Value) {
	switch {
	case !v.CanSet():
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0))
	case v.Kind() == reflect.Struct:
		for _, field := range v.Fields() {
			fill(field)
		}
	}
}

func both[Request, Reply any](call wire.Call[Request, Reply]) []message {
	return append(of[Request](call.MaxRequestBytes), of[Reply](call.MaxReplyBytes)...)
}

var calls = [][]message{
	both(wire.Announce), both(wire.Publish), both(wire.Lookup), both(wire.Remind), both(wire.Complain), both(wire.Grant), both(wire.Widenings), both(wire.Status), both(wire.Drain),
	both(wire.Custody), both(wire.PassCustody), both(wire.OrderRepair), both(wire.OrderSpread), both(wire.AskForRoom), both(wire.Reread), both(wire.Give), both(wire.CheckIn), both(wire.Attach), both(wire.Punch), both(wire.Clock), both(wire.AttendanceWithin), both(wire.DrainedRelays), both(wire.RecordLink), both(wire.Watch), both(wire.News), both(wire.DialBack), both(wire.Twin), both(wire.Source),
	both(wire.RecordAdmit), both(wire.RecordVote), both(wire.RecordGather), both(wire.RecordWrite), both(wire.RecordView), both(wire.RecordViews), both(wire.RecordRead),
	both(wire.RecordAttachment), both(wire.RecordList), both(wire.RecordReleases), both(wire.RecordReaders), both(wire.RecordJoin), both(wire.RecordInviteState), both(wire.RecordDraw),
	both(wire.Gateways), both(wire.RecordPayer), both(wire.RecordOutlook),
	both(wire.RecordFile), both(wire.RecordFiling), both(wire.RecordFilings), both(wire.RecordDepute), both(wire.RecordDeputations),
	both(wire.RecordLook), both(wire.RecordAboutLinks), both(wire.RecordKnowsVersions), both(wire.ListingPiece), both(wire.FirstEpoch), both(wire.Epochs), both(wire.RecordEpoch), both(wire.RecordState), both(wire.MergePledges), both(wire.Echo), both(wire.RecordSeats), both(wire.RecordRelayInvite), both(wire.RecordMembers), both(wire.RecordMembersOf), both(wire.RecordMembersWith), both(wire.MergeMorePledges), both(wire.RecordWidenings),
	both(wire.RecordKey), both(wire.RecordWithdrawn), both(wire.RecordRelease), both(wire.RecordExpire), both(wire.RecordCallBack), both(wire.MergeSums), both(wire.MergeIndex), both(wire.MergeItems), both(wire.MergePrints), both(wire.MergeAttachments),
}

// carried are decoded from a refusal, a signed body or an attachment.
var carried = [][]message{
	of[wire.Refusal](16 << 10),
	of[custody.RollCall](record.MaxAttachmentBytes), of[custody.Record](16 << 20), of[statement.StripeRoots](4 << 20),
	of[record.InviteState](record.MaxProofBytes), of[statement.Offer](record.MaxProofBytes),
	of[statement.Recipients](record.MaxProofBytes), of[statement.Revoke](record.MaxProofBytes),
}

func messages() (all []message) {
	for _, some := range slices.Concat(calls, carried) {
		all = append(all, some...)
	}
	return all
}

func TestEveryCallIsListedHere(t *testing.T) {
	files, _ := filepath.Glob("*.go")
	declared := 0
	for _, name := range files {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			if literal, ok := node.(*ast.CompositeLit); ok {
				if _, generic := literal.Type.(*ast.IndexListExpr); generic {
					declared++
				}
			}
		}
	}
	if declared != len(calls) {
		t.Errorf("the package declares %d calls, and this test knows %d", declared, len(calls))
	}
}

// A plain slice takes a whole element for each byte of a list of nulls.
func TestNoListTakesFarMoreMemoryThanItsMessageMay(t *testing.T) {
	const mostElements, growth = 1 << 21, 8
	var walk func(m message, kind reflect.Type, path string)
	walk = func(m message, kind reflect.Type, path string) {
		pointer := reflect.PointerTo(kind)
		switch {
		case pointer.Implements(reflect.TypeFor[encoding.BinaryUnmarshaler]()):
		case kind.Kind() == reflect.Struct:
			for field := range kind.Fields() {
				walk(m, field.Type, path+"."+field.Name)
			}
		case kind.Kind() == reflect.Map:
			t.Errorf("%s is a map, which nothing bounds", path)
		case kind.Kind() == reflect.Slice && !pointer.Implements(reflect.TypeFor[cbor.Unmarshaler]()):
			if most := min(m.limit, mostElements) * int64(kind.Elem().Size()); most > growth*m.limit {
				t.Errorf("%s can take %d bytes for a message of %d: use codec.List", path, most, m.limit)
			}
			fallthrough
		case kind.Kind() == reflect.Slice, kind.Kind() == reflect.Pointer, kind.Kind() == reflect.Array:
			walk(m, kind.Elem(), path)
		}
	}
	for _, m := range messages() {
		walk(m, m.kind, m.kind.String())
	}
}

func TestARosterOfNullsIsRefusedInLittleMemory(t *testing.T) {
	const nulls = 1 << 21
	list := append(binary.BigEndian.AppendUint32([]byte{0x9a}, nulls), bytes.Repeat([]byte{0xf6}, nulls)...)
	data := codec.Encode(map[string]map[string]cbor.RawMessage{"Delta": {"Up": list}})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := codec.Decode[wire.WatchReply](data)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; err == nil || took > nulls {
		t.Errorf("%d bytes took %d of memory, and gave %v", len(data), took, err)
	}
}

// Whatever decodes must encode, and then decode to the same.
func FuzzMessages(f *testing.F) {
	all := messages()
	for i, m := range all {
		f.Add(uint8(i), m.sample)
	}
	f.Fuzz(func(t *testing.T, which uint8, data []byte) {
		m := all[int(which)%len(all)]
		once, err := m.recode(data)
		if err != nil {
			return
		}
		if twice, err := m.recode(once); err != nil || !bytes.Equal(once, twice) {
			t.Fatalf("a %s of %x became %x: %v", m.kind, once, twice, err)
		}
	})
}
