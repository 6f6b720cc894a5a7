package account

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/record"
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
	a.Progress.Phase("reading the records", 0)
	ids, err := progress.Await(ctx, a.Progress, func() ([]delivery.ID, error) { return a.Records.List(ctx) })
	if err != nil {
		return nil, err
	}
	all, err := a.Statuses(ctx, ids, func(ctx context.Context, id delivery.ID) (*record.Record, error) { return a.Read(ctx, id, "") })
	if err != nil {
		return nil, err
	}
	return all, nil
}

// Statuses returns what read gives for ids, oldest first. With an error, it
// returns those that could be read.
func (a *Account) Statuses(ctx context.Context, ids []delivery.ID, read func(context.Context, delivery.ID) (*record.Record, error)) ([]Status, error) {
	viewer, err := a.Viewer()
	if err != nil {
		return nil, err
	}
	all, kept := make([]Status, len(ids)), a.readFinished()
	var reads errgroup.Group
	reads.SetLimit(parallelReads)
	for i, id := range ids {
		if s, known := kept[id]; known {
			all[i] = viewer.renamed(s)
			continue
		}
		reads.Go(func() error {
			found, err := read(ctx, id)
			if err != nil && !fault.NotFound.Has(err) { // one node's word can list an offer that never took effect
				return err
			} else if err == nil {
				all[i] = viewer.Status(found)
			}
			a.Progress.Advance(0)
			return nil
		})
	}
	err = reads.Wait()
	a.keepFinished(kept, all)
	all = slices.DeleteFunc(all, func(s Status) bool { return s.State == "" })
	slices.SortFunc(all, Older)
	return all, err
}

// Older orders deliveries by when they were offered.
func Older(a, b Status) int {
	return cmp.Or(a.Offered.Compare(b.Offered), delivery.Compare(a.Delivery, b.Delivery))
}
