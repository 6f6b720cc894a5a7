package sender

import (
	"testing"

	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/statement"
)

func TestAResumedSendNamesWhomTheRecordLacks(t *testing.T) {
	missing, revoked, added := identity.NewKey(), identity.NewKey(), identity.NewKey()
	known := &record.Record{Recipients: []record.Recipient{
		{Recipient: statement.Recipient{ID: added.ID()}, State: record.Waiting},
		{Recipient: statement.Recipient{ID: revoked.ID()}, State: record.Revoked},
	}}
	to := Addressees{To: []identity.ID{revoked.ID(), missing.ID()}}
	if got := to.missing(known, false).To; len(got) != 1 || got[0] != missing.ID() {
		t.Errorf("it names %d recipients, and should name only the missing one", len(got))
	}
	if got := to.missing(nil, false).To; len(got) != len(to.To) {
		t.Errorf("a first run names %d of %d recipients", len(got), len(to.To))
	}
}
