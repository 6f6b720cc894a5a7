package sender

import (
	"reflect"
	"testing"

	"baton/internal/core/codec"
	"baton/internal/files/source"
	"baton/internal/system/disk"
)

func TestPatternsAndTracesAreReadFromANoteWithNamesAndStamps(t *testing.T) {
	type trace struct {
		_      struct{} `cbor:",toarray"`
		Origin disk.Origin
		Folder []byte
	}
	origin := disk.Origin{Number: 7, Made: 9}
	stored := codec.Encode(struct {
		Package           []byte
		Patterns, Omitted [][]byte
		Layout            layout
		Traces            []trace
		Stamps            [][2]int64
	}{[]byte("film"), bytesOf([]string{"a/fees"}), bytesOf([]string{"fees"}), layout{Folder: []byte("/film")}, []trace{{Origin: origin, Folder: []byte("a/fees")}}, [][2]int64{{1, 2}}})
	want := excluded{Package: []byte("film"), Patterns: bytesOf([]string{"a/fees"}), Layout: layout{Folder: []byte("/film")}, Traces: []source.Trace{{Origin: origin, Unused: []byte("a/fees")}}}
	if got, err := codec.Decode[excluded](stored); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}
