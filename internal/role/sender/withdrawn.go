package sender

import (
	"context"
	"fmt"

	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/system/progress"
)

// warnOfWithdrawn warns of the recipients in to for whom the delivery still waits, though their invites are
// withdrawn. They are on record already, so the command has nothing to refuse, and must not keep the others from
// their delivery.
func (e Editor) warnOfWithdrawn(ctx context.Context, known *record.Record, to Addressees) error {
	var awaited []identity.ID
	for _, p := range to.people() {
		if line, named := known.Line(p.id); named && line.Pending() {
			awaited = append(awaited, p.id)
		}
	}
	if awaited == nil || known.Release != nil || known.Admitted.Requested() != nil {
		return nil
	}
	gone, err := progress.Await(ctx, e.Progress, func() ([]identity.ID, error) { return e.Records.Withdrawn(ctx, awaited) })
	if err == nil && len(gone) > 0 {
		e.Progress.Warn(fmt.Sprintf("%s can't receive delivery %s: the network's operator has withdrawn the invite", Addressees{To: gone}.describe(e.Home), known.ID.Short()))
	}
	return err
}
