package web

import (
	"net/http"
	"slices"
	"strconv"
	"time"

	"baton"
)

// A watch request is answered when a transfer changes state, or else after busyWatch while a transfer runs, and after
// idleWatch otherwise.
const (
	busyWatch = 400 * time.Millisecond
	idleWatch = 10 * time.Second
)

type transferList struct {
	Version   int            `json:"version"`
	Transfers []transferView `json:"transfers"` // newest first
}

func (ts *transfers) snapshot() (transferList, <-chan struct{}) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	b := transferList{ts.version, make([]transferView, 0, len(ts.list))}
	for _, t := range slices.Backward(ts.list) {
		b.Transfers = append(b.Transfers, t.view())
	}
	return b, ts.changed
}

// watch returns the transfers, after a wait if the page has seen this version.
func (s *server) watch(r *http.Request) (transferList, error) {
	s.transfers.retitle(func(id baton.DeliveryID) string { return s.client().Label(id).Heading() })
	b, changed := s.transfers.snapshot()
	if r.URL.Query().Get("seen") != strconv.Itoa(b.Version) {
		return b, nil
	}
	wait := idleWatch
	if slices.ContainsFunc(b.Transfers, func(t transferView) bool { return t.State == running }) {
		wait = busyWatch
	}
	select {
	case <-changed:
	case <-time.After(wait):
	case <-r.Context().Done():
	}
	b, _ = s.transfers.snapshot()
	return b, nil
}

// retitle gives each receive that began without a title the title that the home has learned since.
func (ts *transfers) retitle(heading func(baton.DeliveryID) string) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for _, t := range ts.list {
		if r := t.Job.Receive; r != nil && t.Heading == untitled(r.Delivery) {
			if known := heading(r.Delivery); known != "" && known != t.Heading {
				t.Heading = known
				ts.announce()
			}
		}
	}
}

// uploadLabel returns the label of a send that has not ended, which the home does not have yet.
func (ts *transfers) uploadLabel(id baton.DeliveryID) baton.Label {
	for _, t := range ts.of(id) {
		if t.Job.Send != nil {
			return t.Job.label()
		}
	}
	return baton.Label{}
}

// of returns a copy of each transfer of a delivery.
func (ts *transfers) of(id baton.DeliveryID) (found []transfer) {
	text := id.String()
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for _, t := range ts.list {
		if t.Delivery == text {
			found = append(found, *t)
		}
	}
	return found
}
