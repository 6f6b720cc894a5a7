package web

import (
	"context"
	"errors"

	"baton"
)

type state string

const (
	queued  state = "queued"
	running state = "running"
	stopped state = "stopped"
	failed  state = "failed"
	done    state = "done"
	// In these, a transfer did not finish and can't be resumed.
	cancelled state = "cancelled"
	expired   state = "expired"
	revoked   state = "revoked"
	replaced  state = "replaced"
)

func (s state) active() bool { return s == queued || s == running }

func (s state) idle() bool { return s == stopped || s == failed }

func (s state) final() bool { return !s.active() && !s.idle() }

// A transferView is what the page shows of a transfer.
type transferView struct {
	Number   int    `json:"number"`
	Sending  bool   `json:"sending"`
	Heading  string `json:"heading"`
	Place    string `json:"place"`
	State    state  `json:"state"`
	Delivery string `json:"delivery,omitempty"`
	Limit    int64  `json:"limit"`

	To      []string      `json:"to,omitempty"` // the first few of Named
	Named   int           `json:"named,omitempty"`
	Links   int           `json:"links,omitempty"` // how many of them
	Terms   *terms        `json:"terms,omitempty"`
	Holders baton.Holders `json:"held_only_on,omitzero"`

	Phase       string  `json:"phase"`
	Done        int64   `json:"done"`
	Total       int64   `json:"total"`
	Waiting     string  `json:"waiting,omitempty"`
	InLine      int     `json:"in_line,omitempty"` // its place, while it waits for admission
	WaitSeconds float64 `json:"wait_seconds,omitempty"`

	Warnings []string `json:"warnings,omitempty"`
	Problem  *problem `json:"problem,omitempty"`
	Outcome  *outcome `json:"outcome,omitempty"`
	Leftover bool     `json:"leftover,omitempty"` // it has left partial data
	Since    since    `json:"since,omitzero"`
}

// since is what has become of the delivery of a transfer that is done.
type since struct {
	Standing baton.State   `json:"standing,omitempty"` // once it is delivered, cancelled or expired
	Signed   bool          `json:"signed,omitempty"`   // by the user, as its recipient
	Danger   baton.Verdict `json:"danger,omitempty"`   // while it is endangered or lost
}

// A transfer is a job and where it stands.
type transfer struct {
	transferView
	Job job `json:"job"`

	cancel context.CancelCauseFunc // while it runs
}

func (t *transfer) view() transferView {
	v := t.transferView
	if v.Limit = t.Job.Limit; t.Job.Send != nil {
		v.Terms, v.Holders = new(t.Job.Send.terms()), t.Job.Send.Holders
	}
	return v
}

// errChanged ends a run that is to begin again at another speed, or with more relays.
var errChanged = errors.New("the transfer has changed")

// change gives t a job that does the same work.
func (t *transfer) change(j job) {
	if t.State == running && (j.Limit != t.Job.Limit || !sameWork(j, t.Job)) {
		t.cancel(errChanged)
	}
	t.Job = j
}

func (t *transfer) resume() {
	if t.State.idle() {
		t.State = queued
	}
}

// finish ends a run. cut is why its context has ended, if it has.
func (t *transfer) finish(result outcome, err, cut error) {
	t.cancel(nil)
	t.cancel, t.Waiting = nil, ""
	switch {
	case err == nil:
		t.State, t.Outcome = done, &result
	case errors.Is(err, baton.ErrCancelled):
		t.State = cancelled
	case errors.Is(cut, errChanged):
		t.State = queued
	case cut != nil:
		t.State = stopped
	default:
		t.State, t.Problem = failed, problemOf(err)
	}
}
