package web

import (
	"reflect"
	"slices"

	"baton"
	"baton/internal/core/identity"
)

// sameWork reports whether one job would go on where the other stopped.
func sameWork(a, b job) bool { return reflect.DeepEqual(a.work(), b.work()) }

// work returns j without what may change from one run to the next.
func (j job) work() job {
	j.Limit = 0
	if j.Send != nil {
		send := *j.Send
		send.To = slices.SortedFunc(slices.Values(send.To), identity.Compare)
		send.Links, send.Again = baton.RefuseSymlinks, false
		j.Send = &send
	}
	if j.Receive != nil {
		receive := *j.Receive
		receive.Overwrite = false
		j.Receive = &receive
	}
	return j
}

// absorb removes the idle rows of earlier tries at the send that t has ended.
func (ts *transfers) absorb(t *transfer) {
	ts.list = slices.DeleteFunc(ts.list, func(other *transfer) bool {
		return other != t && t.Sending && other.Sending && t.Delivery != "" && other.Delivery == t.Delivery &&
			other.State != running && other.State != queued
	})
}
