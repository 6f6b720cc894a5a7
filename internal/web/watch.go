package web

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"time"

	"baton/internal/core/fault"
)

// A watch is answered when a transfer changes state, or else after one of these.
const (
	busyWatch = 400 * time.Millisecond
	idleWatch = 10 * time.Second
)

// A transferView is what the page shows of a transfer.
type transferView struct {
	Number   int    `json:"number"`
	Sending  bool   `json:"sending"`
	Heading  string `json:"heading"`
	Place    string `json:"place"`
	State    state  `json:"state"`
	Delivery string `json:"delivery,omitempty"`

	Phase   string `json:"phase"`
	Done    int64  `json:"done"`
	Total   int64  `json:"total"`
	Waiting string `json:"waiting,omitempty"`

	Warnings []string `json:"warnings,omitempty"`
	Problem  *problem `json:"problem,omitempty"`
	Outcome  *outcome `json:"outcome,omitempty"`
}

func (t *transfer) view() transferView {
	v := t.transferView
	if t.tracker != nil {
		now := t.tracker.Snapshot()
		v.Delivery, v.Phase, v.Done, v.Total, v.Waiting = cmp.Or(now.Delivery, v.Delivery), now.Phase, now.Done, now.Total, now.Waiting
	}
	return v
}

type board struct {
	Version   int            `json:"version"`
	Transfers []transferView `json:"transfers"` // newest first
}

func (ts *transfers) board() (board, <-chan struct{}) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	b := board{ts.version, make([]transferView, 0, len(ts.list))}
	for _, t := range slices.Backward(ts.list) {
		b.Transfers = append(b.Transfers, t.view())
	}
	return b, ts.changed
}

// watch returns the transfers, after a wait if the page has seen this version.
func (s *server) watch(r *http.Request) (board, error) {
	b, changed := s.transfers.board()
	if b.Version != number(r, "seen") {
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
	b, _ = s.transfers.board()
	return b, nil
}

func (s *server) steer(r *http.Request) (struct{}, error) {
	number, err := strconv.Atoi(r.PathValue("number"))
	if err != nil {
		return struct{}{}, fault.Usage.Wrap(err)
	}
	return struct{}{}, s.transfers.steer(number, r.PathValue("action"))
}
