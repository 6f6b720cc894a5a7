package client

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"baton/internal/lab/cluster"
	"baton/internal/lab/rig/history"
)

const interrupted = 130

// A row is a transfer as the page lists it.
type row struct {
	Number   int             `json:"number"`
	State    string          `json:"state"`
	Delivery string          `json:"delivery"`
	Phase    string          `json:"phase"`
	Waiting  string          `json:"waiting"`
	Warnings []string        `json:"warnings"`
	Problem  json.RawMessage `json:"problem"`
	Outcome  history.Result  `json:"outcome"`
}

// Transfer returns a [Call.Drive] that posts a form to user's page, and waits for the transfer's end.
// It presses Stop when it is told to, and Resume in its next run.
func (ps *Pages) Transfer(user *cluster.User, path string, form any) func(context.Context) cluster.Result {
	var number int
	return func(ctx context.Context) cluster.Result {
		p, steady := ps.of(ctx, user), context.WithoutCancel(ctx)
		if number == 0 || !p.resume(steady, number) {
			posted := p.call(steady, path, form)
			added, err := cluster.Last[row](posted)
			if err != nil {
				return posted
			}
			number = added.Number
		}
		return p.await(ctx, number)
	}
}

// resume reports whether the transfer was still there to go on with.
func (p *page) resume(ctx context.Context, number int) bool {
	p.press(ctx, number, "resume")
	now, _, _ := p.row(ctx, number, 0)
	return slices.Contains([]string{"queued", "running", "done", "failed"}, now.State)
}

func (p *page) press(ctx context.Context, number int, button string) {
	p.call(ctx, fmt.Sprintf("transfers/%d/%s", number, button), struct{}{}) // the row shows what came of it
}

func (p *page) await(ctx context.Context, number int) cluster.Result {
	steady, pressed := context.WithoutCancel(ctx), make(chan struct{})
	defuse := context.AfterFunc(ctx, func() {
		defer close(pressed)
		p.press(steady, number, "stop")
	})
	defer func() {
		if !defuse() {
			<-pressed // or it might stop the next run
		}
	}()
	var active row
	for seen := 0; ; {
		now, version, err := p.row(steady, number, seen)
		result := cluster.Result{Args: []string{"transfers"}, Code: 1}
		switch {
		case err != nil:
			result.Stderr = err.Error()
		case now.State == "queued" || now.State == "running":
			active, seen = now, version
			continue
		case now.State == "done":
			// A page that counts the copies says "safe" only if its outcome does.
			if now.Outcome.Delivery = now.Delivery; now.Outcome.Copies > 0 && now.Outcome.Safe == nil {
				now.Outcome.Safe = new(false)
			}
			line, _ := json.Marshal(now.Outcome) // it came as JSON
			result.Code, result.Stdout = 0, string(line)
		default:
			if ctx.Err() != nil && now.State != "failed" {
				result.Code = interrupted
			}
			result.Stderr = fmt.Sprintf("%s %s; before that: %s (%s) %q", now.State, now.Problem, active.Phase, active.Waiting, active.Warnings)
		}
		return result
	}
}

// row waits a moment if the list still has the version seen. The row is empty if the list lacks it.
func (p *page) row(ctx context.Context, number, seen int) (_ row, version int, _ error) {
	type list struct {
		Version   int
		Transfers []row
	}
	now, err := cluster.Last[list](p.call(ctx, fmt.Sprint("transfers?seen=", seen), nil))
	if i := slices.IndexFunc(now.Transfers, func(r row) bool { return r.Number == number }); i >= 0 {
		return now.Transfers[i], now.Version, nil
	}
	return row{}, now.Version, err
}
