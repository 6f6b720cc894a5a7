package account

import (
	"cmp"
	"context"
	"slices"

	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/system/progress"
)

// statusOf is [Viewer.Status], and also tells a sender which of the recipients
// that it waits for are withdrawn, and a recipient whether the sender is. A guest is told neither.
// It also says who has which version.
func (a *Account) statusOf(ctx context.Context, viewer Viewer, r *record.Record) (Status, error) {
	s, err := a.withWithdrawals(ctx, viewer, r)
	if err != nil || s.Version == 0 {
		return s, err
	}
	series, err := a.Series(ctx, r)
	return viewer.Among(s, series), err
}

func (a *Account) withWithdrawals(ctx context.Context, viewer Viewer, r *record.Record) (Status, error) {
	s := viewer.Status(r)
	a.markStalled(ctx, s)
	var others []identity.ID
	if viewer.Manages(s) {
		for _, recipient := range r.Recipients {
			if needed := cmp.Or(recipient.Signer(), recipient.AddedBy); recipient.Pending() && needed != (identity.ID{}) {
				others = append(others, needed)
			}
		}
	}
	if r.Sender != viewer.ID {
		others = append(others, r.Sender)
	}
	if len(others) == 0 || a.Home.Guest() {
		return s, nil
	}
	withdrawn, err := progress.Await(ctx, a.Progress, func() ([]identity.ID, error) { return a.Records.Withdrawn(ctx, others) })
	s.FromWithdrawn = slices.Contains(withdrawn, r.Sender)
	s.eachPerson(func(r *Recipient) {
		unused := r.Link && r.Owner == identity.ID{} && !r.Revoked
		r.Withdrawn = slices.Contains(withdrawn, r.ID) || unused && slices.Contains(withdrawn, r.AddedBy.ID)
	})
	return s, err
}
