package account

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/mech/progress"
)

// parallelReads bounds the records that a listing reads at once. Each read
// calls every record node, and a site may allow only 256 open files.
const parallelReads = 16

// Inbox returns the deliveries that name the user, oldest first.
func (a *Account) Inbox(ctx context.Context) ([]Status, error) {
	all, err := a.Deliveries(ctx)
	return slices.DeleteFunc(all, func(s Status) bool { return s.Mine == "" }), err
}

// Sent returns the deliveries that the user sent, oldest first.
func (a *Account) Sent(ctx context.Context) ([]Status, error) {
	all, err := a.Deliveries(ctx)
	return slices.DeleteFunc(all, func(s Status) bool { return s.From != a.Home.Key.ID() }), err
}

// Deliveries returns all that the user sent or is named in, oldest first.
func (a *Account) Deliveries(ctx context.Context) ([]Status, error) {
	viewer, err := a.Viewer()
	if err != nil {
		return nil, err
	}
	a.Progress.Phase("reading the records", 0)
	ids, err := progress.Await(ctx, a.Progress, func() ([]delivery.ID, error) { return a.Records.List(ctx) })
	if err != nil {
		return nil, err
	}
	all := make([]Status, len(ids))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(parallelReads)
	for i, id := range ids {
		reads.Go(func() error {
			read, err := a.Read(ctx, id, "")
			if err != nil && !fault.NotFound.Has(err) { // one node's word can list an offer that never took effect
				return err
			} else if err == nil {
				all[i] = viewer.Status(read)
			}
			a.Progress.Advance(0)
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	all = slices.DeleteFunc(all, func(s Status) bool { return s.State == "" })
	slices.SortFunc(all, func(x, y Status) int {
		return cmp.Or(x.Offered.Compare(y.Offered), delivery.Compare(x.Delivery, y.Delivery))
	})
	return all, nil
}
