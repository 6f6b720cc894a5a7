package web

import (
	"context"
	"net/http"
	"slices"
	"strconv"

	"baton"
	"baton/internal/core/fault"
)

var errGone = fault.NotFound.Errorf("that transfer is no longer in the list")

func transferNumber(r *http.Request) int {
	number, _ := strconv.Atoi(r.PathValue("number")) // none has 0
	return number
}

func (s *server) steer(r *http.Request) (none struct{}, _ error) {
	number, action := transferNumber(r), r.PathValue("action")
	f, err := body[struct {
		form
		Holders baton.Holders `json:"holders"`
	}](r)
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
	case "widen":
		return none, s.transfers.widen(number, f.Holders)
	case "discard":
		return none, s.transfers.discard(number)
	}
	return none, s.transfers.steer(number, action)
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

// steer stops, resumes or removes a transfer, or lets a receive past what its failure has named.
func (ts *transfers) steer(number int, action string) error {
	return ts.update(func() (*transfer, error) {
		t, err := ts.find(number)
		switch {
		case err != nil:
		case action == "stop" && t.State == running:
			t.cancel(context.Canceled)
		case action == "stop" && t.State == queued:
			t.State = stopped
		case action == "resume":
			t.resume()
		case (action == overwrite || action == addBeside || action == update) && t.State.idle() && t.Job.Receive != nil && t.Problem != nil && t.Problem.Remedy == action:
			r := *t.Job.Receive // others may be reading it
			r.replace, r.addBeside, r.overwrite = slices.Concat(r.replace, t.Problem.inTheWay), true, r.overwrite || action == update
			t.Job.Receive = &r
			t.resume()
		case action == "remove" && t.State != running:
			ts.drop(func(other *transfer) bool { return other == t })
		default:
			err = fault.Usage.Errorf("a transfer that is %s does not allow that", t.State)
		}
		return t, err
	})
}

// setLimit also changes the limit of the transfers that shared it.
func (ts *transfers) setLimit(number int, limit int64) error {
	return ts.update(func() (*transfer, error) {
		t, err := ts.find(number)
		if err != nil {
			return nil, err
		}
		old := t.Job.Limit
		for _, other := range ts.list {
			if j := other.Job; other == t || j.Limit == old && other.Sending == t.Sending && !other.State.final() {
				j.Limit = limit
				other.change(j)
			}
		}
		return t, nil
	})
}

// widen allows a send more relays, and has it go on with those.
func (ts *transfers) widen(number int, more baton.Holders) error {
	return ts.update(func() (*transfer, error) {
		t, err := ts.find(number)
		if err != nil || t.Job.Send == nil || t.State.final() {
			return nil, errGone
		}
		j := t.Job
		j.Send = new(*j.Send) // others may be reading it
		j.Send.Holders = j.Send.Holders.Widened(more)
		if err := j.Send.Holders.Check(); err != nil {
			return nil, err
		}
		t.change(j)
		t.resume()
		return t, nil
	})
}
