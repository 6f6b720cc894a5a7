package relay_test

import (
	"bytes"
	"slices"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
)

func TestAPieceThatTheSenderDidNotSignForItsPlaceIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	n, p := r.add(nil), r.parcel(1, 1, 2, 64<<10, 1)
	check(t, p.hold(n, 0))
	sound, changed := p.Pieces[0][0], bytes.Clone(p.Pieces[0][0])
	changed[len(changed)-1]++
	for name, put := range map[string]struct {
		sealed    []byte
		signature identity.Signature
	}{
		"a changed last byte":         {changed, p.Signature(0, 0)},
		"no signature":                {sound, identity.Signature{}},
		"another row's signature":     {sound, p.Signature(0, 1)},
		"another row, truly signed":   {p.Pieces[0][1], p.Signature(0, 1)},
		"another lot's, truly signed": {p.Pieces[1][0], p.Signature(1, 0)},
	} {
		said := [][]byte{encode(frame.Follow{Delivery: p.ID, Lots: delivery.Lots(0)}, frame.Put{Piece: p.piece(0, 0), Signature: put.signature})}
		offset := 0
		for part := range slices.Chunk(put.sealed, 20<<10) {
			said = append(said, encode(frame.Data{Range: frame.Range{Piece: p.piece(0, 0), Offset: offset, Length: len(part)}}), part)
			offset += len(part)
		}
		refused(t, name, wire.Malformed, n.exchange(p.client, func(f frame.Frame, _ []byte) bool {
			have, ok := f.(frame.Have)
			return ok && have.Rows.Has(0)
		}, said...))
	}
	p.store(0, n)
	check(t, p.read(n, 0))
}

func TestAHeadVouchesOnlyForItsOwnLot(t *testing.T) {
	t.Parallel()
	p := newRig(t, 1).parcel(2, 1, 2, 4096, 1)
	_, err := p.Head(0).Check(p.Admitted, 0)
	check(t, err)
	if _, err := p.Head(1).Check(p.Admitted, 0); err == nil {
		t.Error("another lot's head was taken")
	}
}
