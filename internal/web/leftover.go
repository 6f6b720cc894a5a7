package web

import (
	"bytes"
	"slices"

	"baton/internal/core/fault"
)

// The downloads of one delivery into one folder share their partial data. It belongs to the
// newest of their rows, and only that one offers to delete it.

func (t *transfer) sharesData(other *transfer) bool {
	return t != other && !t.Sending && !other.Sending && t.Delivery == other.Delivery && bytes.Equal(t.Job.Path, other.Job.Path)
}

// takeOver gives t the partial data of other rows, and drops those that were listed only for it.
func (ts *transfers) takeOver(t *transfer) {
	ts.drop(func(other *transfer) bool { return t.sharesData(other) && other.State.final() && other.State != done })
	for _, other := range ts.list {
		other.Leftover = other.Leftover && !t.sharesData(other)
	}
}

// mayOwnData reports whether partial data in t's folder would be t's to delete.
func (ts *transfers) mayOwnData(t *transfer) bool {
	return !t.Sending && t.State != done && !t.State.active() && !slices.ContainsFunc(ts.list, func(other *transfer) bool {
		return t.sharesData(other) && (other.State.active() || other.State != done && other.Number > t.Number)
	})
}

func (ts *transfers) hasLeftover(j job) bool {
	client := ts.user.client()
	return j.Receive != nil && client != nil && client.HasPartial(j.Receive.Delivery, string(j.Path))
}

// findLeftovers looks at the disk, where the user or another program may have been at work.
func (ts *transfers) findLeftovers() {
	jobs := map[*transfer]job{}
	ts.mu.Lock()
	for _, t := range ts.list {
		if ts.mayOwnData(t) {
			jobs[t] = t.Job
		}
	}
	ts.mu.Unlock()
	found := map[*transfer]bool{}
	for t, j := range jobs {
		found[t] = ts.hasLeftover(j)
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for _, t := range ts.list {
		has, looked := found[t]
		if has = (has || !looked && t.Leftover) && ts.mayOwnData(t); has != t.Leftover {
			t.Leftover = has
			ts.announce()
		}
	}
}

// discard deletes a row's partial data, and the row.
func (ts *transfers) discard(number int) error {
	ts.mu.Lock()
	t, err := ts.find(number)
	if err != nil {
		ts.mu.Unlock()
		return err
	}
	owner, j := ts.mayOwnData(t), t.Job
	ts.mu.Unlock()
	if !owner {
		return fault.Usage.Errorf("another download in the list now uses that data")
	}
	if err := ts.user.client().DiscardPartial(j.Receive.Delivery, string(j.Path)); err != nil {
		return err
	}
	return ts.steer(number, "remove")
}

// checkPlace refuses a download that would find its name taken once another, other than the one that it replaces, has ended.
func (ts *transfers) checkPlace(j job, replaces *transfer) error {
	for _, other := range ts.list {
		mine, theirs := j.Receive, other.Job.Receive
		if mine != nil && theirs != nil && other != replaces && other.State.active() &&
			mine.Delivery != theirs.Delivery && mine.Name != "" && fold(mine.Name) == fold(theirs.Name) && bytes.Equal(j.Path, other.Job.Path) {
			return fault.WithHint(fault.Local.Errorf("another download, “%s”, also arrives as %s in %s", other.Heading, mine.Name, other.Place), "choose another folder")
		}
	}
	return nil
}
