package account

import (
	"context"
	"errors"
	"fmt"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/placement"
	"baton/internal/core/record"
	"baton/internal/role/sender"
)

// ErrCancelled means that the delivery which a send was to resume has been cancelled.
var ErrCancelled = errors.New("this delivery was cancelled")

// Finished looks at the delivery that an earlier try of a send began, if begun names one,
// since it may have been finished or cancelled elsewhere.
func (a *Account) Finished(ctx context.Context, begun string) (_ sender.Result, finished bool, _ error) {
	if begun == "" {
		return sender.Result{}, false, nil
	}
	id, err := delivery.ParseID(begun)
	if err != nil {
		return sender.Result{}, false, fault.Usage.Wrap(err)
	}
	known, err := a.Read(ctx, id, "")
	switch {
	case fault.NotFound.Has(err): // its offer never got onto the record
		return sender.Result{}, false, nil
	case err != nil:
		return sender.Result{}, false, err
	case known.State == record.Cancelled:
		return sender.Result{}, false, ErrCancelled
	case known.Certificate == nil || known.State == record.Expired:
		return sender.Result{}, false, nil
	}
	if finished = known.State == record.Delivered; !finished {
		finished, err = a.stillGood(ctx, id)
	}
	return sender.Result{Delivery: id, Root: known.Seal.Root, Bytes: known.Admitted.Geometry.ContentBytes, Copies: known.Admitted.Copies}, finished, err
}

// stillGood asks the holders of an earlier delivery before the user relies on it.
// It is good for as long as it can be received.
func (a *Account) stillGood(ctx context.Context, id delivery.ID) (bool, error) {
	held, err := a.Custody(ctx, id)
	if err != nil {
		return false, err
	}
	name := "the earlier delivery " + id.Short()
	if held.Verdict == placement.Lost {
		a.Progress.Warn("no relay answers for a part of " + name + "; starting a new one")
		return false, nil
	}
	if held.ShortLots > 0 {
		a.Progress.Warn(fmt.Sprintf("%d of the %d lots of %s are short of copies just now", held.ShortLots, held.Lots, name))
	}
	a.Progress.Name(id.String())
	return true, nil
}

// sendUnlessHeld is [sender.Send], which sends anew if the earlier delivery that it reports is lost.
func (a *Account) sendUnlessHeld(ctx context.Context, options sender.Options) (sender.Result, error) {
	options.Home, options.Client, options.Progress = a.Home, a.Client, a.Progress
	sent, err := sender.Send(ctx, options)
	if err != nil || !sent.Repeated {
		return sent, err
	}
	if good, err := a.stillGood(ctx, sent.Delivery); good || err != nil {
		return sent, err
	}
	options.Again = true
	return sender.Send(ctx, options)
}
