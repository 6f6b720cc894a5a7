package web

import (
	"slices"

	"baton"
)

// What follows keeps rows true when their work ends in another row, another program or the record.

func (ts *transfers) drop(unwanted func(*transfer) bool) {
	ts.list = slices.DeleteFunc(ts.list, unwanted)
}

// end closes an idle row. One that was only done again goes, unless it has partial data to delete.
func (ts *transfers) end(t *transfer, how state) {
	if t.State = how; how != cancelled || !t.Sending { // a send that failed may have withdrawn its delivery
		t.Problem = nil
	}
	if how == replaced && !t.Leftover {
		ts.drop(func(other *transfer) bool { return other == t })
	}
}

// absorb ends the idle rows of earlier tries at what t has done.
func (ts *transfers) absorb(t *transfer) {
	for _, other := range slices.Clone(ts.list) {
		if t.State.final() && other.State.idle() && t.covers(other) {
			ts.end(other, replaced)
		}
	}
}

func (t *transfer) covers(other *transfer) bool {
	mine, theirs := t.Job, other.Job
	switch {
	case t.Sending != other.Sending:
		return false
	case !t.Sending:
		return t.Delivery == other.Delivery && (!t.Outcome.Partial || slices.Equal(mine.Receive.Entries, theirs.Receive.Entries))
	case other.Delivery != "":
		return t.Delivery == other.Delivery
	}
	return t.State == done && slices.Equal(mine.paths(), theirs.paths()) && sameHouses(mine, theirs)
}

// settle ends the idle rows that these records leave nothing to do for.
func (ts *transfers) settle(statuses ...baton.Status) {
	byID := map[string]*baton.Status{}
	for i, s := range statuses {
		byID[s.Delivery.String()] = &statuses[i]
	}
	var last *transfer
	ts.mu.Lock()
	for _, t := range slices.Clone(ts.list) {
		if s := byID[t.Delivery]; s != nil && t.State.idle() && t.ending(s) != "" {
			ts.end(t, t.ending(s))
			last = t
		}
	}
	ts.mu.Unlock()
	if last != nil {
		_ = ts.update(func() (*transfer, error) { return last, nil })
	}
}

func (t *transfer) ending(s *baton.Status) state {
	switch {
	case !t.Sending && s.Mine == baton.Complete && !t.Job.Receive.Signed:
		return replaced
	case s.State == baton.Cancelled:
		return cancelled
	case t.Sending && (s.Arrived() || s.Custody == baton.Safe): // with less, its resume has copies to make
		return replaced
	case s.State == baton.Expired || s.Released:
		return expired
	case !t.Sending && s.Mine == baton.Revoked:
		return revoked
	}
	return ""
}
