package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

// A Scripted delivery is given in full, for runs that measure. A user's receives
// take turns with its link. Its sends go the other way, and wait for nothing.
type Scripted struct {
	Bytes int64  `json:"bytes"`
	From  Slot   `json:"from"`
	To    []Slot `json:"to"`
}

// A Slot is a user, by its place among all users, and when its transfer starts.
type Slot struct {
	User    int     `json:"user"`
	Seconds float64 `json:"seconds"`
}

func (s Slot) turn() turn { return turn{at: time.Duration(s.Seconds * float64(time.Second))} }

// ReadScript reads a JSON list of deliveries among that many users.
func ReadScript(path string, users int) ([]Scripted, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var script []Scripted
	if err := json.Unmarshal(data, &script); err != nil {
		return nil, fmt.Errorf("read the script %s: %w", path, err)
	}
	sizes := map[int64]bool{}
	unknown := func(s Slot) bool { return s.User < 0 || s.User >= users }
	for i, d := range script {
		if d.Bytes < 1 || sizes[d.Bytes] || len(d.To) == 0 || unknown(d.From) || slices.ContainsFunc(d.To, unknown) {
			return nil, fmt.Errorf("delivery %d of %s needs a size of its own, a recipient, and users from 0 to %d", i, path, users-1)
		}
		sizes[d.Bytes] = true
	}
	return script, nil
}

func (t Traffic) scripted() []*job {
	var jobs []*job
	for _, d := range t.Script {
		j := &job{bytes: d.Bytes, files: 1, from: t.Users[d.From.User], send: d.From.turn(), turns: map[string]turn{}}
		for _, to := range d.To {
			j.to = append(j.to, t.Users[to.User])
			j.turns[t.Users[to.User]] = to.turn()
		}
		jobs = append(jobs, j)
	}
	return jobs
}

// linkPatience is the longest that a receive waits for the one before it, which may hang.
const linkPatience = 2 * time.Minute

// takeLink waits, in a scripted run, until user has no other receive under way.
func (r *Run) takeLink(ctx context.Context, user string) (release func()) {
	if r.Script != nil {
		ctx, cancel := context.WithTimeout(ctx, linkPatience)
		defer cancel()
		if link := r.links[user]; link.Acquire(ctx, 1) == nil {
			return func() { link.Release(1) }
		}
	}
	return func() {}
}

// Prepare writes the sources of a script, so that [Run.Play] starts its sends on time.
func (r *Run) Prepare() (err error) {
	for _, j := range r.jobs {
		if r.Script != nil && r.homes[j.from] != nil {
			err = errors.Join(err, r.writeSource(j))
		}
	}
	return err
}
