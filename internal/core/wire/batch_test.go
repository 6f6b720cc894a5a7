package wire_test

import (
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

func wantDecoded[T any](t *testing.T, reply T) {
	t.Helper()
	if _, err := codec.Decode[T](codec.Encode(reply)); err != nil {
		t.Errorf("%T: %v", reply, err)
	}
}

// An answer with nothing to say takes one byte, and far more in memory.
func TestAFullBatchOfEmptyAnswersIsDecoded(t *testing.T) {
	wantDecoded(t, wire.ReadersReply{Readers: make([]record.Readers, wire.MaxReadersIDs)})
	wantDecoded(t, wire.AnnounceReply{Results: make([]wire.AnnounceResult, wire.MaxAnnouncements)})
}
