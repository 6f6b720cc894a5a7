package web

import (
	"slices"

	"baton"
)

// This file keeps a row correct when its work is ended by another row, by another program or on the record.

func (ts *transfers) drop(unwanted func(*transfer) bool) {
	ts.list = slices.DeleteFunc(ts.list, unwanted)
}

// end closes a row that is not running. A row that was replaced is dropped, unless it has partial data to delete.
func (ts *transfers) end(t *transfer, how state) {
	if t.State = how; how != cancelled || !t.Sending { // a send that failed may have withdrawn its delivery
		t.Problem = nil
	}
	if how == replaced && !t.Leftover {
		ts.drop(func(other *transfer) bool { return other == t })
	}
}

// absorb ends the idle rows that were earlier attempts at t's work, and the unfinished rows that t has left behind. If
// t received the whole package, it also marks the finished rows of that delivery as signed for.
func (ts *transfers) absorb(t *transfer) {
	for _, other := range slices.Clone(ts.list) {
		switch behind := t.leavesBehind(other); {
		case behind && other.State == running:
			other.cut(replaced)
		case behind && !other.State.final(), t.State.final() && other.State.idle() && t.covers(other):
			ts.end(other, replaced)
		}
		if t.State == done && other.State == done && t.Job.Receive != nil && !t.Outcome.Partial && t.Delivery == other.Delivery {
			other.Since.Signed = true
		}
	}
}

// leavesBehind reports whether t has put all of a later version into the folder that other receives into.
func (t *transfer) leavesBehind(other *transfer) bool {
	return t.State == done && t.Job.Receive != nil && other.Job.Receive != nil && !t.Outcome.Partial &&
		slices.Contains(t.Job.Receive.Earlier, other.Job.Receive.Delivery) && t.sharesFolder(other)
}

func (t *transfer) covers(other *transfer) bool {
	mine, theirs := t.Job, other.Job
	switch {
	case t.Sending != other.Sending:
		return false
	case !t.Sending:
		elsewhere := other.Leftover && !t.sharesFolder(other) // the user may want the files in that folder too
		return t.State == done && t.Delivery == other.Delivery && !elsewhere && (!t.Outcome.Partial || slices.Equal(mine.Receive.Entries, theirs.Receive.Entries))
	case other.Delivery != "":
		return t.Delivery == other.Delivery && (t.State != done || !other.owesEdits())
	}
	return t.State == done && samePathsAndHouses(mine, theirs) && mine.Send.takesAllOf(theirs.Send)
}

// owesEdits reports whether a send has edits that [job.carryOver] may have yet to make.
func (t *transfer) owesEdits() bool { return t.Job.Send.mayOwe(t.Delivery) }

// settle updates the rows that are not running from these records, and from the disk.
func (ts *transfers) settle(statuses ...baton.Status) {
	byID := map[string]*baton.Status{}
	for i, s := range statuses {
		byID[s.Delivery.String()] = &statuses[i]
	}
	var last *transfer
	ts.mu.Lock()
	for _, t := range slices.Clone(ts.list) {
		if s := byID[t.Delivery]; s != nil && ts.follow(t, s) {
			last = t
		}
	}
	ts.mu.Unlock()
	ts.findLeftovers()
	if last != nil {
		_ = ts.update(func() (*transfer, error) { return last, nil })
	}
}

// follow updates t from the status s, and reports whether t has changed.
func (ts *transfers) follow(t *transfer, s *baton.Status) (changed bool) {
	before, ending := t.Since, t.ending(s)
	if s.Version > t.Version { // a first version gets its number with the second
		t.Version, changed = s.Version, true
	}
	switch {
	case t.State == done:
		t.Since.take(s)
		return t.Sending && t.readdress(s) || t.Since != before || changed
	case t.State.idle() && ending != "", t.State == revoked && ending != revoked && ending != "",
		t.State == queued && !t.Sending && (ending == cancelled || ending == revoked):
		ts.end(t, ending)
		return true
	case t.State == revoked && ending == "": // the sender has named the user again
		t.State = stopped
		return true
	}
	return changed
}

// readdress gives a finished send the recipients that s has now, and reports whether they have changed.
func (t *transfer) readdress(s *baton.Status) bool {
	if s.HandedOff.IsZero() { // s was read before the handoff
		return false
	}
	names, links := lineOf(card{Status: *s}).To, 0
	for _, to := range s.Recipients {
		if to.Link && !to.Used() && to.Standing != baton.Revoked {
			links++
		}
	}
	first := names[:min(len(names), shownNames)]
	same := slices.Equal(t.To, first) && t.Named == len(names) && t.Links == links
	t.To, t.Named, t.Links = first, len(names), links
	return !same
}

func (n *since) take(s *baton.Status) {
	n.Signed = n.Signed || s.Mine == baton.Complete // s may have been read just before the receipt
	n.Closed = n.Closed || s.Cancelled || s.Released || s.OnlyLent
	if n.Standing = s.Standing; s.Standing == baton.InCustody {
		n.Standing = ""
	}
	if s.InDanger() {
		n.Danger = s.Custody
	} else if s.Custody != "" && s.Custody != baton.Unknown {
		n.Danger = ""
	}
}

func (t *transfer) ending(s *baton.Status) state {
	switch {
	case !t.Sending && s.Mine == baton.Complete && !t.Job.Receive.Signed && !t.Leftover:
		return replaced
	case s.Standing == baton.Cancelled || s.Cancelled && !t.Sending:
		return cancelled
	case t.Sending && (s.Arrived() || s.Custody == baton.Safe): // with fewer copies, a resume still has work to do
		if s.State != baton.Expired && (t.Job.Send.Earlier != "" || t.owesEdits()) { // s does not show the steps after the handoff
			return ""
		}
		return replaced
	case s.State == baton.Expired || s.Released || s.OnlyLent:
		return expired
	case !t.Sending && s.MyStanding == baton.Revoked:
		return revoked
	}
	return ""
}
