package checker

import (
	"slices"
	"time"

	"baton/internal/lab/rig/history"
)

// checkGrace wants the data to stay for the time to keep: no release before
// it is over, none on the word of revoked recipients, and a second fetch that works.
func (c *checker) checkGrace(d *delivery) {
	// A revocation stops no release that can have been due before it ended.
	unwanted := !slices.ContainsFunc(d.promised(), func(who string) bool {
		return !succeeded(d.runs(history.Revoke, who)).Before(earlier(began(d.finishing(who)).Add(d.Keep), never))
	})
	if i := slices.IndexFunc(d.reads, func(r read) bool { return r.Released }); i >= 0 {
		first := d.reads[i]
		if d.Keep > 0 {
			c.Counts["releases seen after a time to keep"]++
		}
		if d.Keep > 0 && first.end.Before(d.releasable()) {
			c.broke(Grace, "%s shows a release, where --keep %s lasts until %s", first.command, d.Keep, clock(d.releasable()))
		} else if unwanted && len(d.runs(history.Cancel, "")) == 0 {
			c.broke(Grace, "%s shows a release, and every recipient is revoked", first.command)
		}
	}
	for _, run := range d.runs(history.Receive, "") {
		if !run.Again || !run.end.Before(d.releasable()) || d.excused(run.User, run.end) {
			continue
		}
		if c.Counts["second fetches in the grace"]++; run.Code != 0 {
			c.broke(Grace, "%s could not fetch it again: %.600s", run, run.Stderr)
		}
	}
}

// checkEdits wants an edit that exited with 0 in every read that began after it.
// No run changes a term or a recipient twice.
func (c *checker) checkEdits(d *delivery) {
	for _, edit := range d.commands {
		if edit.Code != 0 || !slices.Contains([]string{history.Add, history.Revoke, history.Cancel, history.Expire, history.Widen}, edit.Verb) {
			continue
		}
		c.Counts["edits checked"]++
		if i := slices.IndexFunc(d.reads, func(r read) bool {
			return edit.end.Before(r.start) && (edit.Target == "" || d.sees(r, edit.Target)) && !c.shows(r, edit)
		}); i >= 0 {
			c.broke(Edit, "%s exited with 0, and %s shows %+v", edit, d.reads[i].command, d.reads[i].Result)
		}
	}
}

func (c *checker) shows(r read, edit command) bool {
	switch line := r.line(edit.Target); {
	case edit.Verb == history.Add:
		return line.ID != "" && line.State != "revoked" && !line.Revoked
	case edit.Verb == history.Revoke:
		return line.State == "revoked" || line.Revoked
	case edit.Verb == history.Cancel:
		return r.State == "cancelled" || r.State == "delivered"
	case edit.Verb == history.Widen:
		return includes(r.HeldOnlyOn.Regions, edit.Widens.Regions) && includes(r.HeldOnlyOn.Volunteers, edit.Widens.Volunteers)
	case edit.Keep != 0:
		return r.KeepSeconds == edit.Keep.Seconds()
	}
	expires, err := time.Parse(time.RFC3339, r.Expires)
	return err == nil && c.timestampBounds(edit.span, r.end).holds(expires.Add(-edit.Expires))
}

func includes(all, some []string) bool {
	return !slices.ContainsFunc(some, func(name string) bool { return !slices.Contains(all, name) })
}
