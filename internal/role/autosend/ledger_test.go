package autosend

import (
	"slices"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/home"
	"baton/internal/home/note"
	"baton/internal/lab/kit/treetest"
)

func TestAHoldOfFormat1OutlastsTheUpgrade(t *testing.T) {
	h := &home.Home{Dir: t.TempDir()}
	type oldNote struct {
		Name     []byte
		Delivery delivery.ID
		Gone     bool
		Hold     *hold
	}
	dir := treetest.Write(t, t.TempDir(), treetest.Files{"A001/C001.mxf": "tuesday"})
	held := hold{"name_reused", "it seems to be another card", digest.Hash{1}, "token"} // the stamp left out each ._NAME
	treetest.Must(t, note.Write(h, workKind, keyOf(dir), fileOf("A001"), oldNote{[]byte("A001"), delivery.ID{1}, true, &held}))

	cards, err := Cards(t.Context(), h, dir)
	if treetest.Must(t, err); len(cards) != 1 || cards[0].State != StateHeld {
		t.Errorf("the list has %+v", cards)
	}
	l, err := readLedger(h, keyOf(dir))
	treetest.Must(t, err)
	n := l.get("A001")
	n.Hold = nil // as when the stamp differs
	treetest.Must(t, l.put(n))
	l, err = readLedger(h, keyOf(dir))
	if treetest.Must(t, err); l.get("A001").Inherited == nil {
		t.Fatal("the hold is forgotten")
	}
	want := ask{held.Reason, held.Text}
	if v := decide(facts{now: clips{"C001.mxf": {1, 7, 1}}.entries(), inherited: &want}); !slices.Equal(v.asks, []ask{want}) {
		t.Errorf("the verdict is %+v", v)
	}
}
