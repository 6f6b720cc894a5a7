package notify

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/core/digest"
)

// Runs with different hooks may take turns at one outbox. This file keeps each from using up the others' events.

// targetOf tells hooks of one kind apart, without showing a secret address. It is "" for a hook that has no target.
func targetOf(hook Hook) string {
	aimed, has := hook.(interface{ target() string })
	if !has {
		return ""
	}
	return digest.Sum("hook", []byte(aimed.target())).String()[:16]
}

func (c command) target() string {
	path, _ := filepath.Abs(c.path) // it was found, so there is a working directory
	return path
}

func (w webhook) target() string { return w.url.String() }
func (h mailer) target() string  { return strings.Join(slices.Sorted(slices.Values(h.To)), ",") }

// cursorOf returns a hook's cursor. If the last hook of its kind had another target, that one's cursor is put aside
// for its return. A target that is new starts where the last one stopped, since it may be meant to replace it.
func (o *Outbox) cursorOf(hook Hook) (cursor, error) {
	last, err := o.cursor(hook.Kind(), o.tracker.Warn)
	if err != nil || last.Target == "" || last.Target == targetOf(hook) {
		return last, err
	}
	if err := o.setCursor(hook.Kind()+"."+last.Target, last); err != nil { // a full disk must not silence the hooks
		o.tracker.Warn("the earlier " + hook.Kind() + " may miss the events of this run: " + err.Error())
	}
	if own, err := o.cursor(hook.Kind()+"."+targetOf(hook), o.tracker.Warn); err != nil || own.Target != "" {
		return own, err
	}
	return last, nil
}

// absentKinds returns the kinds of hook that have a cursor, and no queue in this run.
func (o *Outbox) absentKinds() (kinds []string, _ error) {
	files, err := os.ReadDir(o.dir)
	for _, file := range files {
		kind, isCursor := strings.CutSuffix(file.Name(), cursorSuffix)
		if isCursor && !strings.Contains(kind, ".") && !slices.ContainsFunc(o.queues, func(q *queue) bool { return q.Kind() == kind }) {
			kinds = append(kinds, kind)
		}
	}
	return kinds, err
}
