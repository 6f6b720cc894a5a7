package sender

import (
	"testing"

	"baton/internal/core/record"
)

func TestASendOfChangedFilesTakesThePlaceOfItsDroppedUpload(t *testing.T) {
	s := &send{}
	s.last = &passed{Record: &record.Record{}, attempt: &attempt{Choice: s.choice()}}
	if s.last.State = record.Expired; !s.restarts() {
		t.Error("it keeps no terms")
	}
	if s.Exclude = []string{"*.tmp"}; s.restarts() {
		t.Error("it keeps the terms of a send that chose other files")
	}
}
