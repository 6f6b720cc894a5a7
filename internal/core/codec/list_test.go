package codec_test

import (
	"slices"
	"testing"

	"baton/internal/core/codec"
)

func TestListRefusesElementsThatItsBytesCannotHold(t *testing.T) {
	type wide struct{ Data [200]byte }
	for _, count := range []int{0, 23, 24, 300, 70_000} {
		got, err := codec.Decode[codec.List[wide]](codec.Encode(make([]wide, count)))
		if err != nil || !slices.Equal(got, make([]wide, count)) {
			t.Errorf("%d whole elements: got %d, %v", count, len(got), err)
		}
		if _, err := codec.Decode[codec.List[wide]](codec.Encode(make([]*wide, count))); (err == nil) != (count == 0) {
			t.Errorf("%d nulls: %v", count, err)
		}
	}
}
