package lookup

import (
	"context"

	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
)

// Complain tells every keeper that a holder refuses downloads. It returns no result, since no caller depends on one.
func (f Finder) Complain(ctx context.Context, r *roster.Roster, holder identity.ID) {
	calls := startCalls(ctx, f, r, wire.Complain, wire.Complaint{Delivery: f.Delivery.ID, Ticket: f.Ticket, Holder: holder}, roster.KeeperCount)
	defer calls.stop()
	for range roster.KeeperCount {
		if _, ok := calls.next(); !ok {
			return
		}
	}
}

// Refuser returns a holder of lot that refuses downloads according to most keepers. It names only one, so that a
// claim makes a lot short of one copy at most.
func (h Holders) Refuser(lot int) (id identity.ID, ok bool) {
	for _, at := range h.byLot[lot] {
		if h.all[at].Refusing {
			return h.all[at].ID, true
		}
	}
	return id, false
}
