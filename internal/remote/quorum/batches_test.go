package quorum_test

import (
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

func TestLessThanAQuorumIsAskedAboutEveryBatchOfReaders(t *testing.T) {
	n := start(t)
	for i := range 2 {
		n.change(i, func(own *node) { own.down = true })
	}
	ids := make([]delivery.ID, wire.MaxReadersIDs+1)
	for i := range ids {
		ids[i][0] = byte(i)
	}
	readers, err := n.client.Readers(t.Context(), ids, func(delivery.ID) record.Readers { return record.Readers{} })
	if last := readers[ids[wire.MaxReadersIDs]]; err == nil || len(last.Marks) != 1 {
		t.Errorf("the last delivery bars %v: %v", last.Marks, err)
	}
}
