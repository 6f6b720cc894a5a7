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

// unknownTarget stands for the hook of an earlier release, whose cursor named no target.
const unknownTarget = "unknown"

// cursorFor returns the cursor from which a hook goes on, and its name. A target that is new may be the unknown one.
// Otherwise it starts where the last one stopped, since it may be meant to replace it.
func (s stream) cursorFor(hook Hook, warn func(string)) (_ cursor, name string, _ error) {
	last, err := s.cursor(hook.Kind(), warn)
	if err != nil || last.Target == "" || last.Target == targetOf(hook) {
		return last, hook.Kind(), err
	}
	for _, target := range []string{targetOf(hook), unknownTarget} {
		name = hook.Kind() + "." + target
		if own, err := s.cursor(name, warn); err != nil || own.Target != "" {
			return own, name, err
		}
	}
	return last, hook.Kind(), nil
}

// takeTurn returns a hook's cursor. If the last hook of its kind may have had another target, that one's cursor is
// put aside for its return. A full disk must not silence the hooks, so it only warns if that fails.
func (o *Outbox) takeTurn(hook Hook, owner string) (cursor, error) {
	own, name, err := o.cursorFor(hook, o.tracker.Warn)
	last := own
	if err == nil && name != hook.Kind() {
		last, err = o.cursor(hook.Kind(), o.tracker.Warn)
	}
	if err != nil {
		return own, err
	}
	if last.Target == "" && last.Through > 0 && targetOf(hook) != "" && (owner == "" || !o.isOwnedBy(owner)) {
		last.Target = unknownTarget
	}
	if last.Target != "" && last.Target != targetOf(hook) {
		last.Owner = o.owner()
		err = o.setCursor(hook.Kind()+"."+last.Target, last)
	}
	if err == nil && own.Target == unknownTarget { // it serves only one hook
		own.Target = targetOf(hook)
		if err = o.setCursor(hook.Kind(), own); err == nil {
			err = os.Remove(o.cursorPath(name))
		}
	}
	if err != nil {
		o.tracker.Warn("the earlier " + hook.Kind() + " may miss the events of this run: " + err.Error())
	}
	return own, nil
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

// isNewTo reports whether a hook that starts from c has never served this outbox.
func (c cursor) isNewTo(hook Hook) bool {
	return c.Target != targetOf(hook) && (c.Target != "" || c.Through == 0)
}

// catchUp gives a hook that has moved here all that runs without it have posted here.
func (o *Outbox) catchUp(q *queue, owner string, entries []entry) {
	if !o.servedElsewhere(q.Hook, owner) {
		return
	}
	for _, e := range entries {
		waits := func(l *letter) bool { return l.age == e.age }
		if e.Origin == 0 && e.Body != nil && e.About == "" && !slices.ContainsFunc(q.letters, waits) {
			o.enter(entry{For: []string{q.Kind()}, Message: e.Message, Origin: e.age, age: e.age})
		}
	}
}

// servedElsewhere reports whether a hook has had another outbox for the same owner.
func (s stream) servedElsewhere(hook Hook, owner string) bool {
	others, _ := s.beside() // here and below, inheritAll warns of what can't be read
	return owner != "" && slices.ContainsFunc(others, func(other stream) bool {
		at, _, _ := other.cursorFor(hook, func(string) {})
		return other.isOwnedBy(owner) || string(at.Owner) == owner
	})
}
