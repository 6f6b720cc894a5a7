package upload

import (
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
)

func TestAHolderThatAResumeHasFoundIsNoProgressUntilItAnswers(t *testing.T) {
	m, all := &Machine{g: geometry.Geometry{PieceBytes: 1 << 10}}, delivery.FirstRows(4)
	l := &lot{all: all, sent: all}
	h := &holding{lot: l, taken: all}
	l.copies = []*holding{h}
	if m.tally(l); m.shown != 0 {
		t.Errorf("before its answer, %d bytes are shown", m.shown)
	}
	h.answered, h.state, h.taken, h.rows = true, filling, delivery.RowSet{}, delivery.FirstRows(1)
	if m.tally(l); m.shown != int64(m.g.SealedBytes()) {
		t.Errorf("with one row, %d bytes are shown", m.shown)
	}
}
