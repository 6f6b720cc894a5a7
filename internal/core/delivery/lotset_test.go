package delivery_test

import (
	"slices"
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
)

func TestLotSetRoundTrip(t *testing.T) {
	for _, want := range [][]int{nil, {0}, {0, 1, 2, 200}, {delivery.MaxLots - 1}} {
		set, err := codec.Decode[delivery.LotSet](codec.Encode(delivery.Lots(append(want, want...)...)))
		if got := slices.Collect(set.All()); err != nil || !slices.Equal(got, want) {
			t.Errorf("%v came back as %v, %v", want, got, err)
		}
	}
	if _, err := codec.Decode[delivery.LotSet](codec.Encode(delivery.Lots(5, delivery.MaxLots))); err == nil {
		t.Error("a lot past the limit was accepted")
	}
}

func FuzzLotSet(f *testing.F) {
	f.Add([]byte{0, 0, 0x80, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		var set delivery.LotSet
		if set.UnmarshalBinary(data) == nil && (!set.Below(delivery.MaxLots) || !set.Equal(delivery.CollectLots(set.All()))) {
			t.Fatalf("%x is no ordered set within the limit", data)
		}
	})
}
