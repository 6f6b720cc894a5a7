package web

import (
	"context"
	"errors"
	"reflect"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/record"
	"baton/internal/mech/source"
	"baton/internal/role/account"
)

var errCancelled = errors.New("this delivery was cancelled")

// sameWork reports whether one job would go on where the other stopped.
func sameWork(a, b job) bool { return reflect.DeepEqual(a.work(), b.work()) }

// work returns j without what may change from one run to the next.
func (j job) work() job {
	j.Limit = 0
	if j.Send != nil {
		send := *j.Send
		send.To = slices.SortedFunc(slices.Values(send.To), identity.Compare)
		send.Links, send.Again = source.RefuseLinks, false
		j.Send = &send
	}
	if j.Receive != nil {
		receive := *j.Receive
		receive.Overwrite = false
		j.Receive = &receive
	}
	return j
}

// ending looks at the delivery that a send began, since it may have been finished
// or cancelled elsewhere. It returns neither an outcome nor an error if the send
// is still to do, as it is if the relays have lost it.
func ending(ctx context.Context, user *account.Account, begun string) (*outcome, error) {
	id, err := digest.Parse(begun)
	if err != nil {
		return nil, nil //nolint:nilerr // it began none
	}
	known, err := user.Read(ctx, delivery.ID(id), "")
	switch {
	case fault.NotFound.Has(err): // its offer never got onto the record
		return nil, nil
	case err != nil:
		return nil, err
	case known.State == record.Cancelled:
		return nil, errCancelled
	case known.State == record.InCustody && user.Judged(ctx, account.Viewer{}.Status(known)).Custody == placement.Lost:
		return nil, nil
	case known.Certificate != nil && known.State != record.Expired:
		return &outcome{Bytes: known.Admitted.Geometry.ContentBytes}, nil
	}
	return nil, nil
}

// absorb removes the idle rows of earlier tries at the send that t has ended.
func (ts *transfers) absorb(t *transfer) {
	ts.list = slices.DeleteFunc(ts.list, func(other *transfer) bool {
		return other != t && t.Sending && other.Sending && t.Delivery != "" && other.Delivery == t.Delivery &&
			other.State != running && other.State != queued
	})
}
