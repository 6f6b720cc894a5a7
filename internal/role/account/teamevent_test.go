package account

import (
	"testing"

	"baton/internal/core/identity"
	"baton/internal/core/record"
)

func TestAMemberWhoFailsBeforeCollectingTheKeyIsToldOf(t *testing.T) {
	failed := Recipient{ID: identity.ID{1}, State: record.Failed, Standing: record.Failed}
	waiting := Recipient{ID: identity.ID{2}, State: record.Waiting, Standing: record.Waiting}
	s := Status{Recipients: []Recipient{teamLine("Lab", []Recipient{waiting, failed})}}
	events := Viewer{}.Events(s, nil)
	if len(events) != 1 || events[0].Kind != RecipientFailed || events[0].About.ID != failed.ID {
		t.Fatalf("the events are %+v", events)
	}
}
