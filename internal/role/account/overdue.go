package account

import (
	"slices"
	"strconv"
	"time"
)

// Overdue says that some recipients have not signed in the time that their sender allows.
const Overdue EventKind = "overdue"

// Unsigned returns the recipients that have not signed, and are not revoked. Nobody owes a receipt before the
// handoff, after a cancel, or for a version whose place a later one has taken for them.
func (s Status) Unsigned() []Recipient {
	if s.HandedOff.IsZero() || s.Cancelled {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.Recipients), func(r Recipient) bool {
		return !r.owesReceipt() || s.Replaced() && !r.StillAwaited
	})
}

// Overdue returns the event that names all who have been awaited for allowed or longer. The event is new unless h
// has reported it since the last of them became late.
func (s Status) Overdue(h History, allowed time.Duration, now time.Time) (_ Event, news bool) {
	e := Event{Kind: Overdue, Status: s}
	if allowed <= 0 || !s.held() {
		return e, false
	}
	var newest int64 // when the last of them began to be awaited
	for _, r := range s.Unsigned() {
		if since := max(s.HandedOff.UnixMilli(), r.Added.UnixMilli()); now.Sub(time.UnixMilli(since)) >= allowed {
			e.Late, newest = append(e.Late, r), max(newest, since)
		}
	}
	e.Turn = strconv.FormatInt(newest, 10)
	return e, len(e.Late) > 0 && !slices.ContainsFunc(h, func(id string) bool {
		told := parseID(id)
		since, _ := strconv.ParseInt(told.about, 10, 64) // it is about no one recipient, so its turn stands there
		return told.Kind == Overdue && since >= newest
	})
}
