package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"baton/internal/lab/rig/history"
)

// facts are what a record says of a delivery or of one recipient. A record only
// grows, so each turns true once, at some moment of the command that causes it.
type facts uint8

const (
	named facts = 1 << iota
	collected
	complete
	revoked

	handedOff
	cancelled
	released
)

func (f facts) String() string {
	var names []string
	for i, name := range []string{"named", "collected", "complete", "revoked", "handed off", "cancelled", "released"} {
		if f&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return "[" + strings.Join(names, ", ") + "]"
}

func when(holds bool, f facts) facts {
	if holds {
		return f
	}
	return 0
}

// A step is a write of facts, or a read that saw them.
type step struct {
	write        bool
	facts, blind facts // a read says nothing of blind
	percent      int
	by           string
}

type state struct {
	facts   facts
	percent int
}

var model = porcupine.Model{
	Init: func() any { return state{} },
	Step: func(before, input, _ any) (bool, any) {
		now, s := before.(state), input.(step)
		if s.write {
			return true, state{now.facts | s.facts, now.percent}
		}
		if s.blind&complete != 0 {
			s.percent = now.percent
		}
		return now.facts&^s.blind == s.facts&^s.blind && s.percent >= now.percent, state{now.facts, s.percent}
	},
}

type timeline []porcupine.Operation

// write adds facts that turn true between from and by. If by is never, they need not.
func (t *timeline) write(f facts, from, by time.Time) {
	if !from.Equal(never) {
		*t = append(*t, porcupine.Operation{Input: step{write: true, facts: f}, Call: from.UnixNano(), Return: by.UnixNano()})
	}
}

func (t *timeline) writeBy(f facts, runs []command) { t.write(f, began(runs), succeeded(runs)) }

func (t *timeline) read(by command, s step) {
	s.by = fmt.Sprintf("%s %s", by.Verb, by.Target)
	*t = append(*t, porcupine.Operation{Input: s, Call: by.start.UnixNano(), Return: by.end.UnixNano()})
}

// essence returns a timeline with the same verdict, which is quick to reach however
// many read at once. As a record only grows, the moments at which it gives one answer
// form one stretch of time. So of the reads with that answer, all fit if the first to
// end and the last to start do.
func (t timeline) essence() (kept timeline) {
	firstEnd, lastStart := map[step]int{}, map[step]int{}
	answer := func(op porcupine.Operation) step {
		s := op.Input.(step)
		s.by = ""
		return s
	}
	for i, op := range t {
		s := answer(op)
		if first, seen := firstEnd[s]; !seen || op.Return < t[first].Return {
			firstEnd[s] = i
		}
		if last, seen := lastStart[s]; !seen || op.Call > t[last].Call {
			lastStart[s] = i
		}
	}
	for i, op := range t {
		if s := answer(op); s.write || firstEnd[s] == i || lastStart[s] == i {
			kept = append(kept, op)
		}
	}
	return kept
}

func (t timeline) String() string {
	var text strings.Builder
	for _, op := range slices.SortedFunc(slices.Values(t), func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) }) {
		s := op.Input.(step)
		if s.write {
			s.by = "WRITE"
		}
		fmt.Fprintf(&text, "\n  %s to %s  %s %s %d%%", clock(time.Unix(0, op.Call)), clock(time.Unix(0, op.Return)), s.by, s.facts, s.percent)
	}
	return text.String()
}

// checkOrder is promise 3: whichever record nodes are asked, each record behaves
// as one copy that only grows.
func (c *checker) checkOrder(d *delivery) {
	timelines := map[string]timeline{"the delivery": d.timeline()}
	for _, who := range d.everyone() {
		timelines[who] = c.timelineOf(d, who)
	}
	for whose, t := range timelines {
		c.Counts["records checked for order"]++
		if verdict := porcupine.CheckOperationsTimeout(model, t.essence(), time.Minute); verdict != porcupine.Ok {
			c.broke(Stale, "the record of %.12s in %.12s is %s:%s", whose, d.id, verdict, t.essence())
		}
	}
}

func (d *delivery) timeline() (t timeline) {
	t.write(handedOff, began(d.sends), d.handedOff())
	t.writeBy(cancelled, d.runs(history.Cancel, ""))
	t.write(released, d.releasable(), never)
	for _, r := range d.reads {
		t.read(r.command, step{
			facts: when(r.HandedOff != "", handedOff) | when(r.State == "cancelled", cancelled) | when(r.Released, released),
			blind: when(r.State == "delivered", cancelled), // which outranks it
		})
	}
	return t
}

func (c *checker) timelineOf(d *delivery, who string) (t timeline) {
	adds, revokes := d.runs(history.Add, who), d.runs(history.Revoke, who)
	if slices.Contains(d.To, who) {
		t.write(named, began(d.sends), d.handedOff())
	}
	t.writeBy(named, adds)
	if succeeded(adds).Equal(never) {
		t.write(revoked, began(adds), never) // a failed add is withdrawn
	}
	t.writeBy(revoked, revokes)
	t.writeBy(collected, d.runs(history.Receive, who))
	t.writeBy(complete, d.finishing(who))

	for _, r := range d.reads {
		if !d.sees(r, who) {
			continue
		}
		var s step
		if i := slices.IndexFunc(r.Recipients, func(line history.Recipient) bool { return line.ID == who }); i >= 0 {
			line := r.Recipients[i]
			s.facts = named | when(line.Collected, collected) | when(line.State == "complete", complete) | when(line.State == "revoked", revoked)
			s.blind, s.percent = when(line.State == "complete", revoked), line.Percent
		} else {
			s.blind = revoked
		}
		t.read(r.command, s)
	}
	for _, inbox := range c.commands {
		if inbox.Verb == history.Inbox && inbox.User == who && inbox.Code == 0 && !d.excused(who, inbox.end) &&
			!slices.ContainsFunc(inbox.Results, func(line history.Result) bool { return line.Delivery == d.id }) {
			t.read(inbox, step{blind: ^named})
		}
	}
	return t
}

// checkReads judges each answer about d by itself.
func (c *checker) checkReads(d *delivery) {
	var root string
	for _, cmd := range d.commands {
		for _, line := range cmd.Results {
			if root == "" {
				root = line.Root
			}
			if line.Delivery != d.id || line.Root != "" && line.Root != root || line.Bytes != 0 && line.Bytes != d.Bytes {
				c.broke(Record, "%s answered %+v; the root is %.12s", cmd, line, root)
			}
		}
	}
	for _, r := range d.reads {
		c.Counts["records read"]++
		if why := d.impossible(r); why != "" {
			c.broke(Record, "%s shows %s: %+v", r.command, why, r.Result)
		}
	}
}

// closedBefore reports whether a read before later saw it delivered, and no add, nor a revocation
// of its last good signer, can have taken effect between the two. One that failed can at any time after its start.
func (d *delivery) closedBefore(later read) bool {
	adds := d.runs(history.Add, "")
	// Whoever stays a recipient of what was delivered has signed.
	oneStays := slices.ContainsFunc(d.everyone(), func(who string) bool {
		named, _ := d.standing(who, later.span)
		return named.surely
	})
	return slices.ContainsFunc(d.reads, func(r read) bool {
		if r.State != "delivered" || !r.end.Before(later.start) {
			return false
		}
		reopening := slices.Clone(adds)
		for _, revoke := range d.runs(history.Revoke, "") {
			if !oneStays && began(d.finishing(revoke.Target)).Before(r.end) {
				reopening = append(reopening, revoke)
			}
		}
		return !slices.ContainsFunc(reopening, func(edit command) bool {
			return !edit.start.After(later.end) && (edit.Code != 0 || !edit.end.Before(r.start))
		})
	})
}

func (d *delivery) impossible(r read) string {
	var open bool
	for _, line := range r.Recipients {
		switch {
		case !slices.Contains(d.To, line.ID) && len(d.runs(history.Add, line.ID)) == 0:
			return "a recipient whom nobody named"
		case line.State == "failed" && !d.excused(line.ID, r.end):
			return "a failure of a sound delivery"
		}
		open = open || line.State != "complete" && line.State != "revoked"
	}
	switch {
	case r.From != d.From || r.Copies != d.Copies:
		return "another sender or number of copies"
	case r.State == "expired":
		return "an expiry before its time"
	case r.State != "delivered" && d.closedBefore(r):
		return "a delivery that was delivered, and that nobody has reopened"
	case open && r.State != "cancelled" && (r.Released || r.State == "delivered"):
		return "an end while a recipient has yet to sign"
	}
	return ""
}
