package sender

import (
	"testing"

	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/mech/quorum"
)

func TestAResumedSendNamesWhomTheRecordLacks(t *testing.T) {
	missing, revoked, added := identity.NewKey(), identity.NewKey(), identity.NewKey()
	known := &record.Record{Recipients: []record.Recipient{
		{Recipient: statement.Recipient{ID: added.ID()}, State: record.Waiting},
		{Recipient: statement.Recipient{ID: revoked.ID()}, State: record.Revoked},
	}}
	to := []quorum.User{{Public: revoked.Public()}, {Public: missing.Public()}}
	if got := unnamed(known, to); len(got) != 1 || got[0].Card().ID() != missing.ID() {
		t.Errorf("it names %d recipients, and should name only the missing one", len(got))
	}
	if got := unnamed(nil, to); len(got) != len(to) {
		t.Errorf("a first run names %d of %d recipients", len(got), len(to))
	}
}
