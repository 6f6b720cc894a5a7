package web

import (
	"cmp"
	"context"
	"errors"
	"time"

	"baton"
)

type state string

const (
	queued  state = "queued"
	running state = "running"
	stopped state = "stopped"
	failed  state = "failed"
	done    state = "done"
	// In these states, a transfer did not finish and can't be resumed.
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
	Version  int    `json:"version,omitempty"` // if the package is known to have several
	Limit    int64  `json:"limit"`

	To      []string      `json:"to,omitempty"` // the first few recipients; Named counts them all
	Named   int           `json:"named,omitempty"`
	Links   int           `json:"links,omitempty"`   // how many recipients are links that are not used yet
	ByLink  bool          `json:"by_link,omitempty"` // it is a send by an upload link, which has no form to edit
	Earlier string        `json:"earlier,omitempty"` // the previous version's delivery; such a send has no form to edit either
	Later   bool          `json:"later,omitempty"`   // see [receiveJob] for this field and the next
	Update  bool          `json:"update,omitempty"`
	Copies  int           `json:"copies,omitempty"`
	Holders baton.Holders `json:"holders,omitzero"`

	Phase       string  `json:"phase"`
	Done        int64   `json:"done"`
	Total       int64   `json:"total"`
	Unread      int64   `json:"unread,omitempty"`
	Waiting     string  `json:"waiting,omitempty"`
	LacksRelays bool    `json:"lacks_relays,omitempty"` // the transfer is waiting for relays
	Silent      bool    `json:"silent,omitempty"`       // the folder of a running receive does not answer
	InLine      int     `json:"in_line,omitempty"`      // its place in the queue, while it waits for admission
	WaitSeconds float64 `json:"wait_seconds,omitempty"`

	Warnings []string `json:"warnings,omitempty"`
	Problem  *problem `json:"problem,omitempty"`
	Outcome  *outcome `json:"outcome,omitempty"`
	Leftover bool     `json:"leftover,omitempty"` // it has left partial data
	Arrived  bool     `json:"arrived,omitempty"`  // all its files have their names, and only the receipt was still to sign
	Since    since    `json:"since,omitzero"`
}

// since is what has become of the delivery of a transfer that is done.
type since struct {
	Standing baton.State   `json:"standing,omitempty"` // once it is delivered, cancelled or expired
	Signed   bool          `json:"signed,omitempty"`   // by the user, as its recipient
	Closed   bool          `json:"closed,omitempty"`   // nobody can fetch it any more
	Danger   baton.Verdict `json:"danger,omitempty"`   // while it is endangered or lost
}

// A transfer is a job and its current state.
type transfer struct {
	transferView
	Job job `json:"job"`
	// Hidden is where a receive keeps its partial data, once that is known.
	Hidden []byte `json:"hidden,omitempty"`
	// InTheWay has the files that the problem of a receive lists.
	InTheWay []baton.Obstacle `json:"obstacles,omitempty"`
	// Refused has the revoked recipients that the problem of a send names.
	Refused houses `json:"refused,omitzero"`
	// Overwritten has the paths of a finished receive that a later receive has replaced. They are relative to its
	// folder.
	Overwritten [][]byte `json:"overwritten,omitempty"`

	cancel context.CancelFunc // while it runs
	then   state              // the state to take once a run that the user has cancelled is over
	noted  time.Time          // when its progress was last saved
	runs   int                // how often it has been started
}

func (t *transfer) view() transferView {
	v := t.transferView
	if v.Limit = t.Job.Limit; t.Job.Send != nil {
		v.Copies = t.Job.Send.Copies
	} else if r := t.Job.Receive; r != nil {
		v.Later, v.Update = r.Later, r.Update
	}
	return v
}

// cut cancels t's run, after which t gets the state then. Until the run is over, the user may choose another state.
func (t *transfer) cut(then state) {
	t.then = then
	t.cancel()
}

// change replaces t's job with one that does the same work.
func (t *transfer) change(j job) {
	if t.State == running && j.Limit != t.Job.Limit {
		t.cut(cmp.Or(t.then, queued))
	}
	t.Job = j
}

// resume queues an idle transfer. What the user had given up for its last run is no longer given up.
func (t *transfer) resume() {
	if !t.State.idle() {
		return
	}
	if t.State = queued; t.Job.Receive != nil {
		t.changeReceive(func(r *receiveJob) { r.consent = consent{addBeside: r.consent.addBeside} })
	}
}

// finish ends a run. cut is the reason why the run's context has ended, or nil.
func (t *transfer) finish(result outcome, err, cut error) {
	then := cmp.Or(t.then, stopped)
	t.cancel()
	t.cancel, t.then, t.Waiting = nil, "", ""
	switch {
	case err == nil:
		t.State, t.Outcome = done, &result
	case errors.Is(err, baton.ErrCancelled):
		t.State = cancelled
	case cut != nil:
		t.State = then
	default:
		t.State, t.Problem = failed, problemOf(err)
		t.InTheWay, t.Refused = t.Problem.inTheWay, t.Problem.refused
		if t.mayUpdate() {
			t.Problem.Hint = updateFirst + t.Problem.Hint
		}
	}
}
