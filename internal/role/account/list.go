package account

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/wire"
	"baton/internal/remote/quorum"
	"baton/internal/system/progress"
)

// parallelReads bounds the records that a listing works on at once. Each may
// call every record node, and a site may allow only 256 open files.
const parallelReads = 16

const readingRecords = "reading the records"

// Inbox returns the deliveries that name the user, oldest first.
func (a *Account) Inbox(ctx context.Context) ([]Status, error) {
	all, err := a.Deliveries(ctx)
	return slices.DeleteFunc(all, func(s Status) bool {
		abandoned := s.Released && s.HandedOff.IsZero() && s.From != a.Home.Key.ID() // the nodes list that only for a deputy's sake
		return s.Mine == "" || abandoned
	}), err
}

// Sent returns the deliveries that the user sent or is a deputy for, oldest first.
func (a *Account) Sent(ctx context.Context) ([]Status, error) {
	all, err := a.Deliveries(ctx)
	return slices.DeleteFunc(all, func(s Status) bool { return s.From != a.Home.Key.ID() && !s.AsDeputy }), err
}

// Deliveries returns all that the user sent or is named in, oldest first.
func (a *Account) Deliveries(ctx context.Context) ([]Status, error) {
	a.Progress.Phase(readingRecords, 0)
	catalog, err := progress.Await(ctx, a.Progress, func() (quorum.Catalog, error) { return a.Catalog(ctx) })
	if err != nil {
		return nil, err
	}
	all, err := a.statuses(ctx, catalog, a.Progress.Retry)
	if err != nil {
		return nil, err
	}
	return all, nil
}

// Statuses tries once to read a catalog's deliveries, and returns them oldest first. With an error, it
// returns those that could be read.
func (a *Account) Statuses(ctx context.Context, catalog quorum.Catalog) ([]Status, error) {
	return a.statuses(ctx, catalog, func(_ context.Context, try func() error) error { return try() })
}

func (a *Account) statuses(ctx context.Context, catalog quorum.Catalog, persist func(context.Context, func() error) error) ([]Status, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	viewer, err := a.Viewer()
	if err != nil {
		return nil, err
	}
	var all []Status
	kept := a.readKnown()
	ids := slices.DeleteFunc(slices.Clone(catalog.IDs), func(id delivery.ID) bool {
		s, current := kept.current(id, catalog)
		if current {
			all = append(all, viewer.renamed(s))
		}
		return current
	})
	read := make([]knownStatus, len(ids))
	var page *quorum.Batch
	var reads errgroup.Group
	reads.SetLimit(parallelReads)
	for i, id := range ids {
		if i%wire.MaxViews == 0 { // a batch holds on to every reply
			page = a.Records.Batch(ctx, ids[i:min(i+wire.MaxViews, len(ids))])
		}
		batch := page
		reads.Go(func() error {
			err := persist(ctx, func() error {
				if ctx.Err() != nil { // a read would still call every node
					return fault.Later.Wrap(context.Cause(ctx))
				}
				found, err := batch.Read(ctx, id)
				if err == nil {
					read[i] = knowing(viewer.Status(found), found, catalog)
					a.Progress.Phase(readingRecords, 0) // progress for --timeout, but no more time for a plain query
					if len(ids) > wire.MaxViews {       // unless it can't be expected to end in that time
						a.Progress.Advance(0)
					}
				}
				return err
			})
			if fault.NotFound.Has(err) { // a single node can list an offer that never took effect
				return nil
			}
			return err
		})
	}
	err = reads.Wait()
	read = slices.DeleteFunc(read, func(k knownStatus) bool { return k.Status.State == "" })
	a.keepKnown(kept, catalog, read)
	for _, k := range read {
		all = append(all, k.Status)
	}
	if err == nil {
		err = persist(ctx, func() error { return a.followSuccessors(ctx, viewer, all, kept, catalog) })
	}
	slices.SortFunc(all, Older)
	a.markStalled(ctx, all...)
	return all, err
}

// Sent returns when s was handed off, by the record nodes. Until then it has only its sender's
// date, which is rounded up as theirs are.
func (s Status) Sent() time.Time {
	return cmp.Or(s.HandedOff, s.Offered.Add(time.Second-1).Truncate(time.Second))
}

// Older orders deliveries by [Status.Sent]. The senders' clocks decide only within one second.
func Older(a, b Status) int {
	return cmp.Or(a.Sent().Compare(b.Sent()), a.Offered.Compare(b.Offered), delivery.Compare(a.Delivery, b.Delivery))
}
