package account

import (
	"context"
	"fmt"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/record"
)

// Edited returns the status after an edit that has ended with err. A deputy may have been removed since her write.
// She then gets the last status that she saw, with her change.
func (a *Account) Edited(ctx context.Context, id delivery.ID, err error) (s Status, _ error) {
	if err == nil {
		s, err = a.Status(ctx, id, "")
		if fault.NotFound.Has(err) {
			if after := a.Editor().LastSeen(ctx, id); after != nil {
				s, err = a.lastSeen(after)
			}
		}
	}
	if fault.NotFound.Has(err) && a.outcome.Changed(id) { // that class would say that the change was refused
		err = fault.WithHint(fmt.Errorf("your change to delivery %s is on record, but the command could not check that it is wholly in effect: %s", id.Short(), err.Error()),
			"if you were removed as a deputy meanwhile, ask the sender to look at `baton status` of each version")
	}
	return s, err
}

func (a *Account) lastSeen(after *record.Record) (Status, error) {
	viewer, err := a.Viewer()
	if err != nil {
		return Status{}, err
	}
	a.Progress.Warn("your change is on record, but you can no longer see delivery " + after.ID.Short() + "; this is its last status that you saw, with your change")
	return viewer.Status(after), nil
}
