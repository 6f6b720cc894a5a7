package account

import (
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/record"
	"baton/internal/remote/quorum"
)

func TestAKeptStatusIsCurrentOnlyByAQuorumsWord(t *testing.T) {
	id, read := delivery.ID{1}, digest.Hash{1}
	kept := known{id: {Status{State: record.Delivered, Released: true}, read}}
	for version, want := range map[digest.Hash]bool{read: true, {2}: false, {}: false} {
		if _, current := kept.current(id, quorum.Catalog{Versions: map[delivery.ID]digest.Hash{id: version}}); current != want {
			t.Errorf("at version %x it is current: %t", version[0], current)
		}
	}
}
