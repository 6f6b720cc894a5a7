package web

import (
	"net/http"
	"slices"
	"strconv"

	"baton/internal/core/fault"
)

var errGone = fault.NotFound.Errorf("that transfer is no longer in the list")

var errFailedAnew = fault.WithHint(fault.Usage.Errorf("that transfer has failed anew since you were asked"), "Nothing was done. Read its row, and choose again.")

// errLeftover refuses to remove a row that has partial data of which the page did not know.
var errLeftover = fault.Usage.Errorf("that download has left partial data")

func transferNumber(r *http.Request) int {
	number, _ := strconv.Atoi(r.PathValue("number")) // no transfer has the number 0
	return number
}

// A steering is what a row's button sends.
type steering struct {
	Limit string `json:"limit"`
	Shown string `json:"shown"` // the error that the user has read before choosing its remedy
}

func (s *server) steer(r *http.Request) (none struct{}, _ error) {
	number, action := transferNumber(r), r.PathValue("action")
	f, err := body[steering](r)
	if err != nil {
		return none, err
	}
	switch action {
	case "limit":
		limit, err := parseLimit(f.Limit)
		if err != nil {
			return none, err
		}
		return none, s.transfers.setLimit(number, limit)
	case "discard":
		return none, s.transfers.discard(number)
	case "remove":
		s.transfers.findLeftovers()
	}
	return none, s.transfers.steer(number, action, f.Shown)
}

func (ts *transfers) find(number int) (*transfer, error) {
	i := slices.IndexFunc(ts.list, func(t *transfer) bool { return t.Number == number })
	if i < 0 {
		return nil, errGone
	}
	return ts.list[i], nil
}

func (ts *transfers) job(number int) (job, error) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t, err := ts.find(number)
	if err != nil {
		return job{}, err
	}
	return t.Job, nil
}

// steer stops, resumes, removes or abandons a transfer, or applies the remedy that its failure has offered.
func (ts *transfers) steer(number int, action, shown string) error {
	return ts.update(func() (*transfer, error) {
		t, err := ts.find(number)
		switch {
		case err != nil:
		case action == "stop" && t.State == running:
			t.cut(stopped)
		case action == "stop" && t.State == queued:
			t.State = stopped
		case action == "resume":
			t.resume()
		case t.offers(action) && shown != t.Problem.Error: // another tab has resumed it
			err = errFailedAnew
		case t.takesConsent(action):
			t.allow(action)
		case (action == second || action == despiteRevocation) && t.offers(action) && t.Job.Send != nil:
			s := *t.Job.Send // a copy, since other goroutines may be reading the original
			s.Second, s.Despite, t.Job.Send = true, s.Despite.with(t.Refused), &s
			t.resume()
		case action == "remove" && t.Leftover:
			err = errLeftover
		case (action == "remove" || action == abandon) && t.State != running:
			ts.drop(func(other *transfer) bool { return other == t })
		default:
			err = fault.Usage.Errorf("a transfer that is %s does not allow that", t.State)
		}
		return t, err
	})
}

func (t *transfer) offers(remedy string) bool {
	return t.State.idle() && t.Problem != nil && t.Problem.Remedy == remedy
}

func (ts *transfers) setLimit(number int, limit int64) error {
	return ts.update(func() (*transfer, error) {
		t, err := ts.find(number)
		if err == nil {
			j := t.Job
			j.Limit = limit
			t.change(j)
		}
		return t, err
	})
}
